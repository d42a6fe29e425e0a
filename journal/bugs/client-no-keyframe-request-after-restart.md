# No keyframe request followed a restart of either daemon

**Found** by an independent tester (a model): a camera lost 110 packets of reference frames, and got no request in 8 s.

**Cause.** A new flow assumed that the viewer's picture was intact.

**Fix.** The picture counts as damaged if a flow's first RTP picture is no keyframe.

**Test.** `ClientTrafficTest.RequestsAKeyframeIfAFlowStartsWithinAGroupOfPictures`.
