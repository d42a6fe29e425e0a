# After a sender's wipe, repeated keys reached another post without a mark

**Found by** two independent testers (models). The client posted its keys again, the other post answered first, and all were read twice.

**Cause.** A post marked a key only if it had lost its own records, although for the role another post may hold them.

**Fix.** For 24 hours, whichever side knows of the wipe marks the role's messages that have a key. If the sender has also rebooted and this post has
never met it, neither knows, and the first message has `Kestrel-Stream-Start`.

**Tests.** `BulkRoleTest.KeyThatIsRepeatedAfterAWipeIsMarkedAtAnotherPost`; the cases `store-role-key-repeats-after-wipe` and
`record-role-repeated-key-unmarked`.
