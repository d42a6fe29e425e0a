# A drone's commands moved to another with its address

**Found by** an independent tester (a model). After a fade of 1 s, the other got 500 of 500, with no alert.

**Cause.** Every second holder of a prefix was a standby.

**Fix.** A drone's single address stays with the first holder that connects, and an alert names both. A tester found
that with shards both connect anew, and the second could win, so the one that was known first has a head start of 3 s.
The order of the certificates could not decide, because a renewal changes it, and a retired drone's must not block its
successor. The cost is that a successor under a new name needs the revocation of a drone that this run has reached.

**Test.** `IdentityConflictTest.*`.
