# A dropped `[[peer]]` table silenced group voice

**Found by** an independent tester (a model). Narrowing `peers` did so, and the documented upgrade to certificates cut
off 36 of 52 members.

**Cause.** Each peer that a reload removed counted as revoked.

**Fix.** With a certificate, only a revocation excludes a node ([group-exclusion.md](../group-exclusion.md)).

**Test.** `RevocationTest.ReplacingTablesByCertificatesSilencesNoMember`.
