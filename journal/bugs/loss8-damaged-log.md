# One flipped bit in the log lost the later commits

**Found by.** An independent tester (a model).

**How it showed.** 18 of 20 messages were lost.

**Cause.** SQLite ends the log at the first wrong checksum.

**Fix.** The confirmed frames get valid checksums, and a repair finds what the damaged page held. A clean stop empties the log.
The commit counter tells damage in the last commit from a power loss.

**Attempts and cost.** Correcting the bit from the log's checksum was dropped, because high bits are ambiguous. A review of the
first version found three holes: a damaged salt went unnoticed, a damaged schema page lost everything, and a damaged header row
expired everything. The frame's checksum now identifies it, the schema is restored from a new database, and the header has a
copy. Damage to the last commit before a power loss cannot be told from an incomplete commit.
`ReportsTheCommitsThatADamagedLogHides` asserted the loss, and was replaced.

Accepting a frame by its checksum was at first too lenient: after a power loss, a half-written frame let the frames of the log's
previous pass count as current, which lost confirmed messages in one seed of 10,000. Only an intact log can now vouch for a frame.

**Test.** `BulkTransferTest.PowerLossInAReusedLogIsNotTakenForDamage`, `BulkBitFlipTest.*`; the cases `store-damaged-log-undetected`, `store-log-salt-damage-unreported`,
`store-log-salvage-loses-store`.
