# A repost after a purge could repeat a message without a mark

**Found by.** The random bulk test, once it drew outbox purges.

**How it showed.** A message that was read on a disk that is now lost was purged and posted again. It arrived without
`Kestrel-Possible-Repeat`.

**Cause.** The mark depends on the posting number, and a repost has a new one.

**Fix.** A retry or a repost is marked if the receiver may have lost a disk that had its first copy.

**Attempts and cost.** Retries after a receiver's reboot are marked more often.

**Second cause (WRONG72).** A sender that restarted with an empty outbox told the receiver that it had sent nothing. Seed 3611 of the random test showed
that, and an independent tester (a model) found that it also erased the marks for a later restore (`operator-restore-after-spare-repeats-unmarked`).
A sender with any epoch now reports its highest posting number. That marks retries and reposts, and no new message.

**Test.** `BulkRepostTest.RepeatIsMarkedAlthoughTheSenderPurgedTheMessageAndRestarted`, and the random test; the case of this name.
