# An authority's own limits kept it from revoking

**Found by** an independent tester (a model). With `ca init --roles` it could not revoke a `[[peer]]` without a role,
and with `--prefixes` no guest outside them. Nothing said so.

**Cause.** A node applied the limits to its own authority's revocations too.

**Fix.** The authority of a node's own certificate can revoke any key. Another authority governs a `[[peer]]` without a
role if its `names` or `prefixes` cover it. The first fix let any limit on roles but `guest` do so, which gave another
agency power over our tables.

**Test.** `TrustStoreTest.OnlyTheOwnAuthorityRevokesOutsideItsLimits` and
`PolicyManagerTest.OwnAuthorityWithRolesRevokesAPeerWithoutARole`.
