# A repost after a purge could repeat a message without a mark

**Found by.** The random bulk test, once it drew outbox purges.

**How it showed.** A message that was read on a disk that is now lost was purged and posted again. It arrived without
`Kestrel-Possible-Repeat`.

**Cause.** The mark depends on the posting number, and a repost has a new one.

**Fix.** A retry or a repost is marked if the receiver may have lost a disk that had its first copy.

**Attempts and cost.** Retries after a receiver's reboot are marked more often. **Partly open:** if the sender never heard of the
delivery and restarts after the purge, the receiver learns of no earlier message. Seed 3611 of the random test shows that. A flag in the Begin
frame would close it, at the price of marking every repost.

**Test.** `BulkRandomFaultTest.AlsoWithBitFlipsOutboxPurgesCleanRebootsAndThousandsOfStreams`, at seeds 261 and 345. The case of
this name still fails.
