# Admitted messages expired on a healthy link

**Found by.** An independent tester (a model).

**How it showed.** 14% expired beside four other streams, and two thirds of 4-byte messages.

**Cause.** Admission assumed the whole link at its best rate and ignored framing, while streams shared equally. A burst was
admitted whole before any rate was known.

**Fix.** Admission adds 64 bytes for each message and uses the mean rate. Messages that are at risk get seven turns of eight,
oldest first. Above 2 MiB of backlog, a response waits for the first measurement.

**Attempts and cost.** Admission by share was dropped, since later streams shrink the share. Streams are unequal while messages
are at risk, and a burst can pause for up to 3 s. A link that slows after a post can still let it expire.

The first wait cut the goodput of four clear links from 56 to 38 Mbit/s: it held the backlog at 2 MiB, all of it in flight, so the
channel was never backlogged and never measured. Extra disk syncs were the wrong first guess. Waiting only once per backlog gave
46 Mbit/s (one run). Waiting only while the channel has unsent output gave 56 to 57 (three seeds).

**Test.** `BulkLifetimeTest.AdmittedMessages*`, `BurstThatWaitsForTheRateIsRefusedBeforeItExpires`; the cases
`store-admitted-messages-expire`, `store-admitted-small-messages-expire`.
