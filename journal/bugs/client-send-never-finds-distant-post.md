# `kestrel send --to post` never found a distant post

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** It timed out four lossless hops from a post that the node had not met.

**Cause.** Without a carrier, a command has no session, so it was no demand for the role.

**Fix.** A command that is refused for lack of a carrier is one for 5 s.

**Tests.** `FileChannelRoleTest.CommandWithoutACarrierCountsAsWaiting`. Cases: `client-send-never-finds-distant-post`.
