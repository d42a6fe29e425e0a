# A dispute between two agencies silenced our nodes behind a guest

**Found by** an independent tester (a model). One heard 0 of 50 packets of its post. No release had this.

**Cause.** The guest that joined two meshes left our trees ([group-exclusion.md](../group-exclusion.md)), and only pairs
from two authorities connected.

**Fix.** A node whose tree then has no post connects to the posts, and in a small fleet to all peers. The guest relays
those sessions. That alone changed nothing, because no tree uses a relayed session, so such a pair on different trees
also exchanges its own packets directly. In a large fleet two such vehicles hear each other only if they have a session.

**Test.** `RevocationTest.NodesThatOnlyAGuestJoinsHearEachOtherWhileTheAgenciesDisagree`.
