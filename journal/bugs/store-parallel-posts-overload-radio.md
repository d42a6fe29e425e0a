# Parallel posts were confirmed before the rate was known

**Found by.** An independent tester (a model).

**How it showed.** A 64 kbit/s radio, which carries 4.8 MB in a lifetime, confirmed 12.6 MB.

**Cause.** Only the response waited for the first measurement of the rate, so each parallel client stored one message.

**Fix.** A post of 16 KiB or more also waits before its admission, and the messages of the same commit count as output. Smaller ones still leave at once.

**Cost.** Above 2 MiB of unmeasured backlog, such a post is stored up to 3 s later.

**Test.** `BulkServiceTest.ParallelPostsWaitForTheRateBeforeTheirAdmission`; the case of this name.
