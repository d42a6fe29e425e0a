# An outbox that filled the sender's disk was never sent

**Found by** an independent tester (a model).

A request needed space in the store, and only sending freed any. Requests now stay in memory. The rename before a
deletion can need a directory block too, so on `ENOSPC` the file is checked once more and unlinked under its own name.
Test: `SentFileTest.IsDeletedOnADiskThatIsTooFullForTheRename`.
