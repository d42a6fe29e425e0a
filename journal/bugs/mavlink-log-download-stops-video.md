# A MAVLink log download stopped live video

**Found by.** An independent tester (a model). Version 0.1.0 did not have it.

**How it showed.** With log data at 3.5 Mbit/s on 5 Mbit/s of LTE, 30 of 600 frames of a 2 Mbit/s stream were decodable.

**Cause.** A vehicle's whole flow is `position`, which is served before video, and nothing limited its transfers.

**Fix.** Unsigned transfers go in `default` while they exceed 256 kbit/s.

**Attempts and cost.** Moving every transfer would bring back the false loss that a ground station shows for an overtaken message.
It now shows that only during a fast download.

**Signed or unaligned.** Such a download cannot change class, because the receiver rejects what is overtaken. Moving the whole flow
would stop its heartbeats while video is shed. So once video to the peer is shed beside it, its transfers are dropped above the rate
of telemetry, until either ends. A limit that ended with the shedding would cost a group of pictures at each return, and one that
applied beside any video would slow a download on a mesh that carries both. Runs of 32 kB, to keep the gaps few, still cost a
quarter of the video on 3 and 4 Mbit/s; they are 2.5 kB. The cost: one
shed frame for another reason also slows the rest of the download, and video to another peer on the same link is not seen.

The first version also dropped datagrams that cut a frame. The receiver's parser then takes the next bytes for the rest of that frame, which loses the
heartbeats and acknowledgements that follow a gap. Dropping only datagrams of whole frames left an unaligned download before video.
A gap now starts and ends between frames: the first dropped datagram still sends the rest of the frame that it continues, and the dropped start of a
frame goes before the datagram that ends the gap. Video went to 573 of 600 frames in the case. The cost is two short datagrams for each gap that the
application did not send as such.

**Left.** An unaligned download in datagrams above the tunnel's MTU is not limited, because a later fragment may hold a heartbeat
(`overload-fragmented-log-download-stops-video`).

**Test.** `MavlinkFlowTest.ServesOnlyAFastDownloadAfterVideo`; `ClientTrafficTest.SignedDownloadYieldsOnlyToVideoThatDoesNotFitBesideIt`;
`ClientTrafficTest.UnalignedDownloadYieldsToVideoAndDamagesNoFrame`; the cases `overload-unaligned-log-download-stops-video`, `overload-mavlink-log-download-stops-video` and `overload-signed-log-download-stops-video`.
