# Parity for link loss looped beside a very slow link

**Found by** an independent tester (a model). Commands with `fec` and `survive_link_loss` beside a 1 kbit/s link stalled the data plane for 1.8 s.

**Cause.** Parity that had to avoid a path only paid a penalty of 10 s for using it. Once the other link's turn was further away, the parity took the same path, added no protection, and was planned again in the same pass.

**Wrong guess.** The tester's case passed before this fix, so the bug seemed gone. At 0.1 kbit/s it still let only 5 of 600 commands through.

**Fix.** The path is excluded. Parity that waits for the second path does not hold up newer blocks. Video still waits, since it gives up parity that would be late: passing it raised the delay of `video-link-protection` by 26 ms.

**Test.** `ClassIsolationTest.ParityForLinkLossNeitherLoopsNorWaitsBesideAVerySlowLink`.
