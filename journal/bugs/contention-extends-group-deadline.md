# Contention on Wi-Fi extended the deadline of group voice (WRONG117)

**Found by** a benchmark on fresh seeds. While the 45 peers of `wifi-all-peers` connected, bursts of voice arrived up to 550 ms old.

**Cause.** Until a member has the talker's keys it gets unicast copies, under the deadline of that connection. The fleet's own handshakes and copies stall one sender for up to a second, and nothing marks that queue.

| Of eight seeds that were traced | What passed for the link's delay |
| --- | --- |
| Six | Every frame of a connection of 0.4 to 0.9 s had waited 160 ms or more. |
| Two | Recurring stalls resembled the bursts of another program's TCP. |

**Fix.** A prompt broadcast of any peer shows that the medium itself is fast. On such a link, a group packet gets no time from a new connection's delay or from recurring peaks. A connection is new for 60 ms for each
peer of the link, and at most 2.5 s. The rule applies to own copies and to both hops of a repeat, and changes nothing for five peers or fewer.

| Version | Seeds with late voice, in the first 6 s | Voice on time |
| --- | --- | --- |
| Before | 41 of 200, with 419 packets | 0.9143 |
| A new path is confirmed only once its lowest delay has recurred | 16 of 100 | No change |
| The rule, for own copies only | 1 of 100 | No change |
| **The rule** | 0 of 200 | 0.9144 |

The second row was the first guess, and needs no knowledge of the medium. It failed because the queue stands for longer than a confirmation takes.

**Cost.** A talker whose round trip really exceeds 150 ms on a large, otherwise fast mesh is heard up to 2.5 s after it connects, instead of 0.3 s. Group voice on such a mesh gets no extra time behind another program's bursts.
Unicast packets, and meshes that drop broadcasts, keep the connection's rule (WRONG10).

**Tests.** `GroupContentionTest`.
