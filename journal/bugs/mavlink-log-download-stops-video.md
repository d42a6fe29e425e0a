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
heartbeats and acknowledgements that follow a gap. Only whole frames are dropped now, so an unaligned download still goes before video
(`overload-unaligned-log-download-stops-video`).

**Test.** `MavlinkFlowTest.ServesOnlyAFastDownloadAfterVideo`; `ClientTrafficTest.SignedDownloadYieldsOnlyToVideoThatDoesNotFitBesideIt`;
the cases `overload-mavlink-log-download-stops-video` and `overload-signed-log-download-stops-video`.
