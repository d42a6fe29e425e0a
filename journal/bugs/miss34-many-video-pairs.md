# Commands miss beside many video pairs (MISS34)

**Open. Found** by the load sweep. From 100 video pairs on one mesh, 0.2 to 1.1% of the commands miss their deadline.

**Cause, not confirmed.** The pairs have no common receiver, so nothing allocates the mesh. Their streams stop only after a queue has formed, and the post's commands wait in it.

No fix has been attempted.

**Test.** The case `command-many-video-pairs`, which fails on about one seed in four.
