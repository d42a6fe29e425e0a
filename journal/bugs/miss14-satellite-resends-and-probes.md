# Resends filled a satellite link, and probes broke video

**Found by** two independent testers (models). Positions at 30% of a lossless satellite's rate lost 27%. A stream on half of a 200 kbit/s link lost 18% of its frames. Video also displaced positions on the satellite, which the limits of the queue model had already fixed.

**Causes.** Without time for an acknowledgement, each position was sent four times, whatever the path's rate. And a probe train of three full frames takes 150 ms on such a link.

**Fix.** The attempts of a class may fill 70% of a path at its measured loss, and 40% as a precaution. Beside a running stream, a train's frames shrink until it takes 45 ms.

**Cost.** A heavy load of positions has fewer copies when loss sets in. The limit is for each peer, not for the link.

**Tests.** The scenarios `position-satellite` (74% to 100%) and `video-thin-link` (78% to 97%).
