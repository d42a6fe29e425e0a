# A certificate of another authority locked out the drone's pilot

**Found by** an independent tester (a model). It refused 50 of 50 commands beside a connected post.

**Cause.** The confirmation of the policy is for one authority, and the node asked its peers again only if its policies
had changed. My test had missed it, because its host kept the stored confirmation.

**Fix.** A change of the own authority makes it review its connected peers at once.

**Test.** `RevocationTest.RenewalsAndChangesOfAuthoritiesAndPoliciesCostAPilotNoCommand`.
