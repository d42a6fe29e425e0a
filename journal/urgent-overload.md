# Voice and positions that overload a link

Figures are from the simulator. The `overload` family adds up to three flows of lower classes, each 0.8 to 3 times the links' rate.

## Problem

Its test asserted means over a few draws, and the mean hid the tail. In 150 draws, 61 delivered under 99.9% of commands, 13 had a gap over 500 ms, one of 15 s,
and three delivered commands late, one 1,646 of them. With commands alone, 5 draws miss. Most of the worst draws overloaded voice or positions.

| Cause | Evidence |
| --- | --- |
| Several senders each measure the whole medium whenever the others pause | Four senders on 5.8 Mbit/s estimated 4.9 each, and made a queue of 400 ms twice a second. |
| An urgent frame grew to the MTU, and rate control saw it only when it closed | 24 ms at 500 kbit/s, where commands have 17 ms. |
| Admitted video ignored the queue model | On a private satellite link that the allocator took for shared, the model predicted the queue of 1.1 s within 2%. |
| Probe trains on a path that was already loaded | Three frames of 1,200 bytes take 110 ms at 260 kbit/s. |

## Options

Each of the first eight rows is one change alone, on those 150 draws.

| Change | Worst pair's commands, mean | Draws under 99% | Draws with late commands |
| --- | --- | --- | --- |
| None | 0.941 | 50 | 3 |
| a. Small urgent frames on thin links | 0.957 | 46 | 4 |
| b. Voice and positions stop on a stalled path | 0.943 | 48 | 3 |
| c. No margin above video's queue limit | 0.946 | 46 | 3 |
| d. Command copies count as costly below 2 Mbit/s (1.2 was kept) | 0.942 | 47 | 3 |
| e. Urgent frames probe and retract the estimate, as video does | 0.945 | 46 | 3 |
| Small video frames too: not kept | 0.942 | 52 | 3 |
| Fewer acknowledgements on thin links: not kept | 0.941 | 52 | 3 |
| a to e | 0.968 | 37 | 4 |
| And `UrgentPacer`: a rate that falls by 15% at a queue and grows slowly | 0.977 | 29 | 1 |
| And lower classes wait for that pacer; video's window within the peak bandwidth | 0.983 | 26 | 1 |
| Instead of that window, a queue model at the peak bandwidth; no trains on a loaded path | 0.988 | 22 | 1 |
| That model at the last second's capacity, with other work on admission | 0.993 | 15 | 0 |

The price is in the overloading class: positions on time fell from 36% to 28% of an offer that cannot fit.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| The pacer concerns only its own classes. | Bulk took what positions gave up, and rose by a third. |
| Every urgent frame may count as load (e). | Commands alone then retracted the estimate in jitter, which made them look like load again: 400 kbit/s fell to 55, and 24% missed on an idle link. Sparse traffic is now exempt from b, c and e. |
| Fewer repeats on an unmeasured path protect thin links. | It removed one late draw, but idle lossy links missed more often. Not kept. |
| A window bounds a burst. | On a satellite the window is 600 ms of data, and leaves at once. |

## What remains

Mostly video on links under 1 Mbit/s with 25 to 35 ms of delay. One packet of 1,200 bytes takes 10 to 30 ms there, and a command has a window of 17 to 25 ms.
