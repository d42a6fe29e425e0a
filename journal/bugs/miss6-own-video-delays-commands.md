# The node's own video delayed commands on a thin link

**Open. Found by** the acceptance scenario `deadline-thin-link` (2.8 Mbit/s, 12 ms of jitter, 25% loss), where up to 2% of the commands missed.

**Cause.** One frame that happened to meet no jitter raised the bandwidth estimate to 4 Mbit/s. Under load no frame has the lowest delay, so the base delay was about 2 ms too high, and that frame seemed to have taken half of its transfer time. Video then queued 40 ms in the link.

**Fix, in part.** While video fills a path that commands depend on, that lower bound allows for an error of the base delay of 0.3 times the jitter. Over 24 simulated seeds, the worst pair's commands went from 99.70% to 99.94%, and the worst seed from 98.7% to 99.4%. Video and bulk did not change.

**Failed attempts.**

- The same allowance on every path with commands. An unmeasured path then stayed near its initial guess, and bulk fell to 5% of a fast link.
- Widening the other lower bound too gained nothing for commands, and cost 3 points of video.

**A second cause.** Video is not fragmented, because at 25% loss a packet in four fragments arrives a third of the time. A frame of 1,250 bytes takes 17 ms at 600 kbit/s, and a command has 17 to 25 ms for its wait and all of its copies. So below about 1.5 Mbit/s, 0.5 to 5% of the commands miss beside video. That scenario also gets 132 of the 250 kbit/s of bulk that it expects.

**Tests.** `BandwidthBoundTest`. The case `command-beside-video-on-thin-link` shows what is left.
