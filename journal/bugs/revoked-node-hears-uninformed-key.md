# A revoked node exchanged group packets with informed nodes

**Found by** the audit. With an unreleased fix it heard informed senders for 4 s beyond the limit. In 0.3.0, a member
delivered 2 of its positions while its status showed the revocation.

**Cause.** In the first, nodes that lacked the policy passed on each new key. A simulation shows a way to the second: a
member that had never met the node could not tell its tag from the policy's digests. The audit's own two packets were
not traced.

**Fix.** The key names the node again, and the policy lists the latest tags
([group-exclusion.md](../group-exclusion.md)).

**Test.** `RevocationTest.ARevokedNodeHearsNoInformedNodeOnALossyMeshWhereOthersLackThePolicy` and
`AnInformedNodeDeliversNothingFromARevokedOneThatItHasNeverMet`.
