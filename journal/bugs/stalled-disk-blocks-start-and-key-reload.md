# A stalled disk blocked the start, and a reload with a new key

**Found by** an independent tester (a model), with a frozen file system: a daemon that started on it used no link that came up later and had no
API, and a reload with a new private key lost 500 of 500 commands.

**Cause.** The main thread waited for the store's thread when it registered the inbox listener, and itself locked and synced the store's directory.
A new key destroyed and rebuilt the whole daemon, which joins the store's thread.

**Fix.** The listener's first report is queued without a wait. The store's thread takes the lock, and the start waits for its result only until the
disk counts as stalled. The engine takes a new key in place, by removing its peers and adding them again, so the rebuild is deleted.

**Rejected.** Keeping the old key until the store has stopped does not help, because the peers already have the new one.

**Cost.** On a stalled disk, a second daemon with the same state directory runs without a store, where it would otherwise exit.

**Test.** `BulkServiceTest.StatusReportsAStepThatDoesNotEnd` and `ReloadTest.NewPrivateKeyEndsTheOldSessionsAndConnectsOnceThePeerHasIt`; the cases
`operator-start-waits-for-stalled-disk` and `operator-key-reload-waits-for-stalled-disk`.

**At a first start** (a reviewer's lead), creating the store's directory blocked, and no command passed for 5 s. No daemon can hold a directory that does not exist, so
the start no longer waits for its creation. Of two daemons that start at once on a new directory, the second runs without a store. The case is `store-first-start-on-frozen-disk`.
