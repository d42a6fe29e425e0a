# P3 read `holding` with a quota that refuses every message

**Found** in a review of the code (a model), with `max_bytes = 10`.

**Cause.** The fill ratio counted free bytes that are too few for a message's overhead of 128.

**Fix.** It counts the room for a payload.

**Test.** `SmallQuotaTest`.
