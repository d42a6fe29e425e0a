# A stalled or full store looked healthy

**Found by.** An independent tester (a model).

**How it showed.** The status was healthy while the disk was frozen, and while a small outbox refused every post.

**Cause.** Only errors made the store unavailable, and the warning used `max_bytes`, of which the outbox gets less.

**Fix.** A step of over 5 s reports unavailable. The warning, the alert rule and `disk_full` use the outbox's own limits.

**Attempts and cost.** A new metric, `kestrel_bulk_outbox_fill_ratio`.

**Test.** `BulkServiceTest.StatusReportsAStepThatDoesNotEnd`, `BulkSpaceTest.StatusShowsAFullOutboxWhateverLimitsIt`; the cases
`operator-stalled-disk-status`, `operator-full-outbox-status`.
