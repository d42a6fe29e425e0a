# Commands were discarded after a failover to the satellite beside other drones' video

**Found by** an independent tester (a model): gaps of up to 1.9 s, in 3 of 5 runs, against 365 ms without the video.

**Cause.** For 1.5 s, a sender does not report a failed path while other peers' load is late on its link, because the path may only be
behind that load. Late meant 8 ms, which each keyframe of another drone causes on its own cellular link. So the post reported the
path as failed and live in turn, and the drone kept returning to the deadline of the dead link.

**Attempt, not kept.** Only load that had waited 60 ms or more within the last 320 ms explained a silence. No command was then missed in 16 simulated
seeds, and the mean longest gap fell from 546 to 365 ms. Three crowded Wi-Fi scenarios had no late packet in 4 seeds each. But the changed reports changed the course of
`allocator-faults`, whose seed 3 then missed its bound for video (0.84 against 0.85). That seed has little margin, because half of the video stays shed for 5 s after the post
restarts. Fix that first.

**Fix.** A silence counts as a queue only if no frame for another peer has been undelayed since it began: `Link::undelayed_send_time` plus the feedback delay must
precede the failure. All 8 seeds then pass, with a mean longest gap of 369 ms. It had first changed the course of `mesh-node-queues` and `serial-failover`. The former
then failed 2 of 12 seeds with or without it, because the pings of an overdue path carry none of the commands that could still be on time. That was not changed.

**Wrong guess.** The satellite's delay was thought to be unconfirmed. A trace showed it confirmed throughout.

**Test.** The case `deadline-commands-discarded-after-failover-beside-video`, which simulates `scenarios/timing-failover-beside-video.toml`.
