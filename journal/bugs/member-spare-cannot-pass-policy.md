# A policy that was applied on the spare never spread

**Found by** an independent tester (a model). The stolen pilot kept commanding, and vehicles on LTE refused a spare
post.

**Cause.** A node refuses the spare while a `[[peer]]` table has the old key, and only a session carried the policy that
removes that table.

**Fix.** A node that refuses a certificate with a known name fetches the sender's newest policy in discovery frames,
with their cookies and budgets. The first version asked only for a higher version, which a restored authority's need not
be; it now asks for any other. With 501 revocations, contact took 1.8 s. The cost is that anyone who names the authority
can read the policy.

**Test.** `RevocationTest.ASpareBringsThePolicyThatRevokesItsPredecessor`.
