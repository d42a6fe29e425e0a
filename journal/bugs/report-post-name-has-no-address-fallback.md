# Only one address of a post's name is tried

**Found** by an independent tester (a model), on real daemons. If the first address of a post's name is routed but dropped, a node never tries the other.

**Cause.** The resolver keeps one address of a name.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/report-post-name-has-no-address-fallback.py`, expected to fail.
