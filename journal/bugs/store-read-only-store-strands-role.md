# A read-only store did not send its messages for the role

**Found by** an independent tester (a model). Five named messages arrived, and none of the role's five.

**Cause.** The store chose no carrier, because it could not record which messages may repeat.

**Fix.** It chooses one, and marks everything that it sends afterwards.

**Tests.** `BulkRoleTest.ReadOnlySenderChoosesAPost`; the case `store-read-only-store-strands-role`.
