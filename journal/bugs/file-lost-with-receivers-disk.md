# A file that the outbox had deleted was lost with the receiver's disk

**Found by** a review of the design (a model).

**Cause.** The outbox deleted its copy a second after the confirmation, which left one copy on one disk.

**Fix.** [Sent files are kept](../keep-sent.md), and offered again to a peer whose ledger has lost them.

**Tests.** `RepeatSenderTest`, `RandomDiskLossTest`, and the case `files-lost-with-receivers-disk`.
