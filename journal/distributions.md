# Judging by distributions

## Problem

CI ran one seed of each scenario, and three constants had been chosen because they passed it. On ten fresh seeds, 9ef4fe4 fails
scenarios that it passed in CI ([baseline.md](baseline.md)). Worse, fixed scenarios hid whole regions: no scenario had a lone link of
49 ms with 20 ms of jitter, on which no command ever arrived.

## Comparing builds

| Option | Verdict |
| --- | --- |
| Threads in one process | Cannot run an older engine, and one crash ends the comparison. |
| **A child process for each run** | Chosen. A run of `lone-link` takes 0.2 s of CPU with its process. |

Both sides get the same incident file and seed, and the verdict is on their paired differences. Across a family the values vary far
more than any change does, so unpaired intervals would hide nearly everything. Student's interval assumes more normality than a
ratio near 1 has, so the table also gives the worst run and its seed, and the count of failed runs.

Results are cached by a hash of the program, so an unchanged baseline is simulated once.

## Incidents

An incident is the text of a scenario file, not a structure in memory. It then passes the same parser, can be edited by hand, and is the
same for both builds even if their generators differ.

Two things would have made the checker blame the engine for what it cannot know:

- Someone else's queue is part of a link's delay. The families give it as a ramp of the delay, whose size is then known. For a `bypass` flow
  the checker samples the airtime of its queued packets every 10 ms; before it did, it called commands behind such a queue late.
- With a round trip above 450 ms and no slower link to compare, a daemon cannot tell a fast direction from a slow one.
  `excuse_long_round_trips` leaves that case out, in the two link families only.

## Floors

A scenario that missed a target used to run with its bounds removed, so five of them checked little or nothing. Now each missed bound has a
floor. Taking the worst of CI's own seeds would fail at the next change to the engine, which redraws every run, so a floor lies two
standard deviations beyond the worst of ten seeds. Floors are in one file beside the tests, and the scenarios keep their targets.

The last survey of ten seeds removed the floors whose bound held on all of them, and moved the others only toward their bounds. Of the 36 that remain, about a third miss their bound on only one to three seeds of ten.
No bound was lowered. That of the commands in `video-intra-refresh` is beyond physics, but they also miss the 98% that arithmetic allows.

## The checker's blind spot

It counted a link as fast only if it worked both ways, so on a one-way link it accepted a command of up to 1.5 s. It now judges by the
packet's direction, and asks only for some way back.

## Checking the status

The simulator runs the daemon's own verdict on P1 for each pair, and compares it with what arrived. **Wrong guess: the last three seconds
are the truth.** That version failed 18 of 84 scenarios, mostly for being right: status said "holding" just after an outage, and
"disconnected" just after a cut. A condition must now also hold in the second after the sample, and an alarm must last 2 s. Seven
scenarios then failed with the engine of 9ef4fe4.
