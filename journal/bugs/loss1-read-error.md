# A read error discarded the store

**Found by.** An independent tester (a model).

**How it showed.** One EIO set the store aside with every confirmed message.

**Cause.** SQLite reports EIO as corruption.

**Fix.** A failed read is told from wrong bytes by its errno, and a repair copies what is intact.

**Attempts and cost.** A repair needs space for a second database.

**Test.** `BulkRepairTest.ReadErrorsOfAnyFrequencyAndDurationCostNothing`; the case `data-read-error`.
