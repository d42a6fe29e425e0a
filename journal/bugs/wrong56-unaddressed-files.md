# `kestrel wait --bulk` passed while files lay outside every peer's directory

**Found by** an independent reviewer (a model).

**How it showed.** A file waited in `OUTBOX/post-1` and the peer was renamed. The command exited with 0, and the file was never sent.

**Cause.** The daemon listed the entry in `unknown_names`, and the command read only the peers' counts.

**Fix.** Each scan looks for a regular file at or below the unknown entries, and the command waits while there is one. The reviewer proposed
that only without a `PEER` argument, but the old directory of a renamed peer holds files for exactly that peer.

**Cost.** A stray file in the outbox makes every `wait --bulk` time out. The message names the file.

**Test.** `WaitFilesTest.WaitsForAFileOutsideTheDirectoryOfEveryPeer`; the case `files-rename-strands-outbox`.
