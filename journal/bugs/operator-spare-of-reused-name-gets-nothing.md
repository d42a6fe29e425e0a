# The spare of a name that a rename had once freed got no data

**Found by** two independent testers (models), in the first version of the fix for swapped names. After engine-7 had become engine-17 and a new
engine-7 had joined, each later spare of engine-7 got 0 of 5 messages.

**Cause.** The certificate had one flag for all former keys of the name, and any renamed key set it.

**Fix.** The certificate lists keys. A spare replaces the name's last holder, and those that the last holder replaced. No release had this bug.

**Tests.** `SpareSigningTest.SpareOfAReusedNameReplacesOnlyItsLastHolders`; the cases `operator-spare-of-reused-name-gets-nothing` and
`client-spare-of-reused-name-gets-no-data`.
