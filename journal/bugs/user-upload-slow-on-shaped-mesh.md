# An upload uses a sixth of a mesh behind a token bucket

**Found** by an independent tester (a model), on real daemons. Behind a token-bucket shaper, an upload gets about a sixth of an idle shared link. With `shared = false` it gets 80%.

**Cause.** Probably the shaper's burst is taken for the link's rate. This was not traced.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/user-upload-slow-on-shaped-mesh.sh`, expected to fail.
