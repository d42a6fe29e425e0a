# `kestrel wait --bulk` passed during a rename

**Found by.** An independent tester (a model).

**How it showed.** The command exited with 0 in a quarter of the reloads that renamed a peer, with 20 messages undelivered.

**Cause.** A rename closes the store and cleared the status's peers, but left it `available`.

**Fix.** The store is not `available` until it has opened again.

**Attempts and cost.** None.

**Test.** `BulkTransferTest.AvailableStoreListsItsBacklogThroughoutARename`; the case of this name.
