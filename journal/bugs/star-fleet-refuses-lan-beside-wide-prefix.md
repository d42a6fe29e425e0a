# With restricted peers, a post's wide prefix silenced the other vehicles' LANs

**Found by** `RandomFleetTest`, in 4 of 200 seeds.

**How it showed.** With `peers = "post-*"` and a post certified for `0.0.0.0/0`, no member heard another vehicle's tablet.

**Cause.** The packet waited for its sender's certificate, which such a member may never hold.

**Fix.** A member whose certificate restricts its peers accepts a stranger's group packet unless a peer has exactly its
source address. A holder of the group's secret could forge any source already.

**Test.** Seed 26 of `RandomFleetTest`.
