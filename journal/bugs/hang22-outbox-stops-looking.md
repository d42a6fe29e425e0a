# The outbox did not send some files

**Found by** an independent tester (a model).

**A replaced file that waited for space** was only queried again. Deferred files are now checked for a change, 256 each
second. Test: `PeerOutboxTest.SendsTheReplacementOfAFileThatWaitsForSpace`. The case used a sparse file, which no longer
waits, so it now allocates one.

**Files behind 4,096 refused ones.** Failed files no longer count as in progress, and a round of retries ends before the
next begins. Deferred files had the same effect, and count a sixteenth. Cost: the daemon keeps the name and reason of
every failed file in memory. Test: `PeerOutboxTest.SendsFilesBehindRefusedAndDeferredOnes`.

**A disk that was mounted later** raises no inotify event. The outbox is also scanned every 10 s, so a lack of watches
no longer stops a directory either. The status names what cannot be sent. Test:
`WaitFilesTest.NamesABadEntryOfADirectoryThatReplacedTheOutbox`.
