# A MAVLink log download stopped live video

**Found by.** An independent tester (a model). Version 0.1.0 did not have it.

**How it showed.** With log data at 3.5 Mbit/s on 5 Mbit/s of LTE, 30 of 600 frames of a 2 Mbit/s stream were decodable.

**Cause.** A vehicle's whole flow is `position`, which is served before video, and nothing limited its transfers.

**Fix.** Unsigned transfers go in `default` while they exceed 256 kbit/s.

**Attempts and cost.** Moving every transfer would bring back the false loss that a ground station shows for an overtaken message.
It now shows that only during a fast download. A signed or unaligned download still goes before video.

**Test.** `MavlinkFlowTest.ServesOnlyAFastDownloadAfterVideo`; the case `overload-mavlink-log-download-stops-video`.
