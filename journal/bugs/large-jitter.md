# A link whose jitter reorders datagrams by over 35 ms loses commands (open)

**Found by** a property test of lone, idle and lossless links of 2 to 600 ms. With jitter drawn up to 80 ms for each
datagram, 212 of 1,000 seeds delivered under 99.9% of some class, and the worst 45% of commands. None was late or
silent. With up to 25 ms, all 1,000 deliver 99.9%.

**Cause, from reading.** The reference takes the lowest jitter of eight intervals, and the window above it is a quarter
of the deadline, so the slowest datagrams are discarded. A wider window would deliver late behind a queue. It was not
changed.

**Test.** `SteadyLinkTest` covers up to 25 ms, and `tests/cases/deadline-large-jitter.sh` shows the bug.
