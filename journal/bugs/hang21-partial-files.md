# Partial files blocked their successors, or were evicted and sent again without end

**Found by** an independent tester (a model).

**Causes.** Nothing deleted an abandoned partial file when its space was needed. The count limit deleted the oldest,
which was the large file in progress. Age was measured from the newest change time, so one file from the future made
each new one too old. A file that could not be published crossed the link before the receiver found that out.

**Fix.** `PartialFilePolicy` calls a file idle when the peer's requests have gone on for 20 s without writing to it. An
outage adds at most 10 s. Idle files are deleted only if that lets the waiting file fit, and the timeout doubles until
that file has arrived, so two files cannot evict each other for ever. The count limit takes unpublishable files first,
then idle ones, the smallest first. Age is by the clock, and applies only to idle files. A query names the directory,
and the receiver refuses or defers it before any data. Raising the limit from 64 to 512 had passed two of the cases, and
only moved the fault.

**Rejected.** Deleting an earlier version of the same name at once: two commands can send different files under one
name.

**Tests.** `PartialFileTest`, `PeerOutboxTest.TakesTheSpaceOfAnAbandonedPartialFile` and
`KeepsAPartialFileForAFileThatCannotFit`.
