# Through a symbolic link the outbox could be the inbox

**Found by** two independent testers (models).

Received files were sent back and deleted, because the configuration compared only the text of the paths. It now also
compares the resolved paths, for the store and the key too. A link or a mount can appear later, so each scan also
compares a directory and its ancestors with the inbox by device and inode, and sends nothing from inside it. Tests:
`FileDirectoriesTest` and `PeerOutboxTest.SendsNothingFromInsideItsOwnInbox`.
