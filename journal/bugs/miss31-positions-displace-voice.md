# Positions displaced voice on a thin link

**Found by** an independent tester (a model). On 250 kbit/s, voice of 32 kbit/s lost a fifth of its packets beside 240 kbit/s of positions.

**Cause.** Frames were limited only beside commands. Positions filled frames of 42 ms, so speech waited for the pacer behind one and then shared the next. The tester's guess, a standing queue in the link, was wrong. On thinner links, positions also counted as sparse and had the longer queue limit, because that test used a peak bandwidth that was still the initial guess.

**Fix.** Beside voice or positions, a frame of positions or elastic traffic takes at most 15 ms or 400 bytes. Positions are sparse only against the measured capacity.

| Link, kbit/s | Voice on time before | After | Positions before | After |
| --- | --- | --- | --- | --- |
| 100 | 8% | 76% | 52% | 10% |
| 160 | 15% | 100% | 61% | 30% |
| 250 | 81% | 98% | 56% | 39% |

At 100 kbit/s, 50 frames of speech take about two thirds of the link with their headers, and one frame of 400 bytes takes 36 ms.

**A regression, found by** an independent tester (a model). The limit first applied to the frames of voice too. After a delay rise of 40 ms on 500 kbit/s, light positions then stopped and voice lost up to a quarter. Three attempts applied it only beside heavy positions or elastic traffic, and each failed other simulations. The cost was in the split bundles of voice, so voice is exempt. The table is from before that exemption.

**Failed attempt.** Frames down to 160 bytes. At 100 kbit/s the receiver confirmed their queue as the path's delay, and delivered over 1,000 packets late.

**Tests.** The scenarios `link-thin-voice` (100% against 36%) and `link-thin-voice-delay-rise`.
