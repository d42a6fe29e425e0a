# Deleting the inbox's `.kestrel` could publish a corrupt file

**Found by** an independent tester (a model).

**Cause.** If the unfinished file vanished between the receiver's `stat` and its `open`, the receiver created it again,
wrote at the old offset, and verified a hash that it kept in memory. The file began with zeros, and the sender deleted
the original.

**Fix.** Dropping `O_CREAT` would cover only a deletion. The hash in memory is now valid only for the inode, size and
times that the last write left. Otherwise the file is read again, which covers a truncation and a replacement too. The
receiver also notices a deleted ledger, to which it used to go on writing. Tests: the first three of `PartialFileTest`.
