# A full post hid a distant one

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** 6 of 10 confirmed messages to the role expired while the carrier was full and an unmet post ran four
hops away.

**Cause.** The role was a demand only without a reachable carrier, and the known post would have ended the look-up.

**Fix.** It is one too once the carrier has stalled for 15 s with no usable alternative, for messages and for files. No
post ends a search for the role.

**Tests.** `PostSelectorTest.StalledCarrierWithoutAnAlternativeMakesTheNodeSeekOne`,
`DemandTest.NearPostDoesNotHideAnotherFromAnUpload`. Cases: `client-full-post-hides-distant-post`.
