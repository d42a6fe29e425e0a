# A removed authority's nodes kept the link key through a rolling restart

**Found by** an independent tester (a model). One still heard and delivered 50 of 50 voice packets after 30 s.

**Cause.** The daemon dropped stored certificates that no longer verified, and kept the key.

**Fix.** Such a certificate makes the node replace the key, once it has the fleet's.

**Test.** `CertifiedPeersTest.ARestartRestoresARevokedCertificateAndEndsTheTrustInARemovedAuthority` and
`KeyRingTest.ARotationThatIsRequestedAtAStartSucceedsTheKeyOfTheFleet`.
