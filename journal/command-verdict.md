# The verdict on P1

## Problem

Status read `holding` while 10 to 20% of commands were lost, and at other times flickered with the engine's prediction. It must
follow delivery within 2 s, which allows a window of about 50 commands. P1 is about one miss in 1,000, which needs many more.

## Options

`tests/fleet/command_monitor_test.cpp` draws independent misses for 600 s and counts the changes of the verdict, at 2, 10 and 50 Hz
and from 0.05 to 30% loss (one seed). All options fail above 5% in the last second, and warn above 0.1% in the last ten.

| Option | Most changes | At 10 Hz and 0.05%, within P1 | `holding` at 50 Hz and 1% |
| --- | --- | --- | --- |
| A relapse doubles a hold time, from 4 to 16 s | 50 | 10 changes | 15% of the time |
| And one miss among deliveries is no failure, and a recovery keeps the earlier misses | 78 | 0 | 1% |
| No doubling: a failure after a warning or a failure lasts until 10 s have no miss (chosen) | 38 | 0 | 0.4% |

The first looked best by its worst case, but a post with 40 such peers would have failed every few seconds while P1 held. The second
moved the flicker to about 0.3 misses a second, where each threshold is crossed by chance. The third is also the shortest.

Its price is that a second outage within 10 s of the first is shown for 10 s after it ends. A lone outage clears within 2 s.

## One-way failures

The first rule was "not connected, but some path still receives". In a browser test, a killed drone was recorded as one-way,
because a path counts as receiving for 3 s after its last frame. No threshold on the silence separates the two either: both are
short at the moment of failure. A failure is now one-way if a frame arrives after the peer stopped answering, and reads
"stopped answering" for the 2 s in which that is undecided.
