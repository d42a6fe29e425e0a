# A post that returned early kept what another post's reader acknowledged

**Found by** two independent testers (models). Its reader got all the messages again, 40 s after their acknowledgement.

**Cause.** Each epoch was announced to an earlier carrier only once in a session.

**Fix.** It is announced again within 1 s of each change, while that post holds messages.

**Tests.** `BulkRoleTest.ReturnedPostDeletesWhatIsAcknowledgedAfterItsReturn`; the cases `store-returned-post-keeps-acknowledged-copies` and
`record-returned-post-keeps-copies`.
