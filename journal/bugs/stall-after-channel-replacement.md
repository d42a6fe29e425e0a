# A file stalled on a slow link after its channel was replaced

**Found by** a reviewer (a model) of [the channel's replacement](hang16-streams-wait.md). After a mesh failed, a file grew by 0 KiB in 40 s on 400 kbit/s.

**Cause.** A new channel lost the requests in flight and kept up to 2 MiB of queued ones. Their data followed a gap, so the receiver discarded it, and the sender's query waited behind it.

**Fix.** A sender that loses a request loses its queued ones too, and queries at once.

**A changed test.** `ANewChannelLosesOnlyTheRequestsThatWereBegun` asserted that the queued ones stay. It now asserts that only for a sender with nothing in flight.

**Tests.** `FileChannelTest.ANewChannelLosesOnlyTheRequestsOfATransportThatHadBegunOne`, and the case `files-stall-after-channel-replacement`.
