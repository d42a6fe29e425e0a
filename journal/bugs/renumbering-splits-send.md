# Renumbering peers split a transfer between two vehicles

**Found by** an independent tester (a model). A reload gave the name of a `kestrel send`'s peer to another. Each got a part of the directory, and the command exited with 0.

**Cause.** Files were addressed by name alone, and the change looked like a restart of the peer. The outbox had the same fault, and deleted the files afterwards.

**Fix.** A transport keeps the first key that it finds, and the command names that key in each request, so a restarted daemon checks it too. An outbox directory records its
key and name. If it has files while that key has another name, they wait. A directory that was renamed or copied has another name, and a replaced key is no longer configured, so
both send as before.

**Cost.** A command fails when its peer's key is replaced, and resumes when it is run again. Without extended attributes the outbox is not protected.

**Tests.** `ApiTransportTest.SendsNothingToAnotherKeyThatTakesTheName`, `DirectoryNameTest.FilesWaitWhenTheirPeersNameGoesToAnotherPeer`.
