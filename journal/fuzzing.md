# Fuzzing and randomized tests of the engine

The engine had run in the simulator, and had no tests of its own. It was read line by line, and then given three kinds
of test ([docs/testing.md](../docs/testing.md)): directed ones, random links and faults, and a faulty peer with a valid
key.

## Faults

| Fault | Found by | Fix |
| --- | --- | --- |
| A bulk channel under the `fec` policy stalled for good if every path failed while parity was due. | Random faults: 6 of the first 100 seeds. | A block that finds no path is reviewed again in the next pass. |
| After a restart, the first round trips met a queue (230 ms on a path of 53 ms), so a fast path passed for slow. Commands were delivered at up to 459 ms. | Random faults: 2 of 200 seeds. | For 4 s after a round trip is first measured or rises, the receiver discounts 250 ms of it. |
| A new path whose way back had a queue made the clock bound too tight, although older paths contradicted it. Packets were up to 2 ms late. | Random faults: 3 of 1,200 seeds. | The quickest way back over any path limits each path's assumed delay. |
| After an outage of 30 days, two running daemons never connected again. The estimate of the peer's clock was off by more than half the period of the timestamp, and new handshakes did not reset it. By calculation this starts at 8 to 16 days. | Reading, then a test. | The newest handshake also bounds the peer's clock. |
| The drift allowance of 400 ppm was measured on a clock that may itself be 200 ppm slow. After 30 days, packets were 20 to 40 ms late. | The same test. | 401 ppm. |
| A peer could fill the skipped slots of a coded flow past the memory limit: 128 MB with three flows. | Reading, then a test. | At the limit, such packets are acknowledged and not stored. |
| A record of a few bytes could make the receiver create and discard 32,768 slots, without limit. | Reading. | Each peer may skip a million sequence numbers a second. |
| Parity sent in pieces on a serial link rebound the receiver's compact slot and not the sender's, so a later command could go to the wrong flow. | Reading. No test reproduced it. | The sender tracks the slot too. |
| A bulk channel under the `duplicate` policy could use a plan that named a removed path. | Reading. No test reproduced it. | The channel plans in every pass. |
| On a satellite with an MTU black hole, the bulk channel delivered nothing in 600 s. The black hole failed the path, and the frames of a failed path did not count as evidence. | Random faults: 1 of 409 seeds. | They count. |
| The higher limit on the assumed delay, which a satellite needs for positions, also applied to short paths. With a queue there, positions were up to 21 ms late. | Random faults: 1 of 409 seeds. | Only a long path gets the higher limit. |
| A path that had been overloaded since its creation had a queue in its lowest round trip, so the assumed delay was up to 15 ms too high. Packets were up to 3 ms late. | Random faults: 5 of 4,000 seeds (593, 1434, 2036, 2373, 2520). | The standing queue is the lowest mean round trip of any 100 ms window, less the lowest round trip and 15 ms for jitter. It is subtracted from the assumed delay. |
| Such a path passed for slow for longer than the 4 s discount (166 and 221 ms on paths of 70 and 40 ms), although some of its frames had arrived in 55 and 48 ms. Stretched commands were delivered. | Random faults: 2 of 4,000 seeds (1129, 2031). | For the receiver, a path is fast if a frame has arrived quickly on it. The discount also lasts while the standing queue is 20 ms or more. |
| The grace period after an outage was compared with the lower bound on the ingress time, so clock uncertainty extended it. | Random faults: seed 1129. | It is compared with the upper bound. |
| A queue that had never been empty passed for a long route after 4 s. It overflowed (2031), varied slowly (75), or was held by urgent traffic, which no drain pauses (8515, 10159). | Random faults. | The minimum round trip stays provisional, for up to 32 s, until a period repeats it within 4 ms, with under 55% loss and urgent traffic under a quarter of the capacity. |
| A path that passed for slow and then proved fast left an outage on record, and so a grace period. | Random faults: seed 6683. | A path that was heard during a silence voids it. |
| The 2.5 deadlines of silence counted from a packet's ingress, although frames had arrived since. | Random faults: seed 4218. | They count from the last frame too. |
| A full queue dropped every frame of a path for 370 ms, but passed a handshake. | The same seed. | Handshakes and broadcasts end a silence, for 500 ms after the last frame. Without that limit a replay could block a failover. |
| A path was created behind a queue of 40 ms or more. Packets were up to 3 ms late. | Random faults: seeds 4437, 5468. | Until the lowest round trip is confirmed, the receiver subtracts the current queue over 15 ms from the assumed delay, and remembers 8 ms of it. |
| A radio's short headers were unreadable for seconds after its first frames had been held up, and for 840 ms after the receiver reopened its port. | Random faults: seeds 10804, 11456. | Long headers while a provisional round trip is over 128 ms, and every 50 ms after a failure. |
| Large probes of a failed path suppressed its pings, so with an MTU black hole it never returned. They could also reach 1.5 Mbit/s for each flow. | Seed 3476, then a test. | Pings ignore large frames. Probes are limited to 200 kbit/s. |
| Bulk parity in three pieces rarely arrived whole and in order, so a coded channel delivered 93 kB in 600 s. | Random faults: seed 23973. | Missing sources are resent instead. |
| One peer could lower a multipoint radio's rate, or a group's copy count, for all. | Reading. | Another peer's report of an empty queue overrides it; a member's queue counts for at most 80 ms. |
| The packet pool hid overruns and stale pointers from AddressSanitizer. | Reading. | The sanitized builds bypass the pool. |

## Wrong guesses

- Random records from a faulty peer were expected to crash the engine. They never did. Its two faults needed thousands of
  coordinated records, which neither random scripts nor coverage guidance produced. The ordinary faults of random links
  found more.
- The first fix for long outages offered the handshake to the running minimum as an old sample. That replaced newer
  samples, and a serial path went dead 300 s after each handshake. The test of every packet size on a serial link caught
  it, because it runs for 16 virtual minutes.
- The first checker held a packet to its short deadline from 1 s after a link returned. That reported cases that no
  receiver can tell from an outage: a sender that was paused before it found the link, a satellite whose probe was still in
  flight, and frames lost just before an outage. The checker now excuses those three.
- Discounting 250 ms for any standing queue above 0 left 2 failing seeds instead of 3 with the checker of the time. It was
  rejected without a test of the harm: a slow path with much jitter would count as fast and deliver no command.
- Seed 1129 was blamed on broadcasts, which the receiver did not count as arrivals. None had arrived in that silence.
- The suspected queue was first remembered in full, applied to the sender's estimate too, and restarted when the minimum rose.
  Video toward the sender then made it discard every command for 3.5 s. The 8 ms that remain still have a cost: on LTE alone at
  30% loss, with a restart every 6 s, commands that travel with 4 Mbit/s of video miss 0.52%, against 0.09% with no memory and
  0.006% with no suspicion (12 seeds). Commands in the other direction miss 0.006% in each case. P2 was given priority.
- A peer that announces an imminent drain in every frame was expected to stop the other peers' bulk. It did not take even a
  quarter of it, so a limit on phase records was removed again.

## What remains

- **A queue that has stood ever since its path was created cannot always be told from a long route.** The receiver allows for
  250 ms of it, for 32 s. The assumed delay can still be too high behind a constant queue; `min_delay_fraction = 0` removes it.
  The sender is misled too: in seed 1129 it took 95% loss for radio loss, and sent 9.8 Mbit/s of positions on 500 kbit/s.
- **A fast link that is overloaded or lossy enough to be silent for 320 ms counts as dead**, and the stretched deadline
  applies, as defined. A full queue and loss silenced the link for 355 ms in seed 1141 and for 477 ms in seed 3079. The
  checker excuses a silence only if it is that long and a full queue dropped a frame in it.
- **A sender can leave a live, metered, fast path idle while its stretched packets are in flight.** Seed 3079 once did so
  for 500 ms. Why it sent no probe is not established, and the seed no longer takes that course.
- **A faulty peer's work is bounded for each frame, but is not charged to it.** A frame can cause a scan of a whole window
  for each pair of records, or an elimination over 384 equations for each parity record.
- **A peer is trusted in what all peers of a link share**: the drain phase, the policer estimate, reports of starved
  video, and the shares and priorities of video streams. The fuzzer checks the commands of the second peer, not its throughput.
- A reload that changes a class's policy starts new flows, so order across that instant is not enforced.

## Runs

The machine was shared, so the fuzzers had a fraction of a core. These are first passes, not campaigns.

| Run | Length | Result |
| --- | --- | --- |
| Random links and faults, before most fixes | 1,200 seeds | 12 with a late packet |
| The same, with the corrected checker, before commit 51dfef4 | 4,000 seeds | 14 failed |
| After that commit, which requires a running sender and allows for a hidden queue | 4,000 seeds | 9 with a late packet |
| With the standing queue in the assumed delay, and a quick frame as proof of a fast path | 4,000 seeds | 4 with a late packet |
| With the lasting discount too | 4,000 seeds | 3 with a late packet |
| The same, and the checker excuses a silence caused by a full queue | 4,000 seeds | 2 with a late packet (1129, 2031). No duplicate, reordered or corrupt packet, and no stalled channel. |
| With the grace period's bound, the overflow test and bounded probes | 16,000 seeds | 8 with a late packet |
| With the confirmed minimum, the urgent share, handshakes and the first header rule | 16,000 seeds | 5 with a late packet |
| With the current queue, the silence from the last frame and the second header rule | 16,000 seeds | 1 with a late packet |
| With the remembered queue | 16,000 seeds, and 8,000 new ones | No late packet. One channel was incomplete (23973). |
| At bbeac57, with that memory limited to 8 ms | 16,000 seeds | No failure |
| Random scripts of the faulty peer, without sanitizers | 1,668 seeds of 8,000 bytes | No failure |
| `faulty_peer` fuzzer | 14 minutes, 2,090 inputs, 11,787 edges | No failure |
| The other eleven fuzzers | 2 minutes each, from 2,924 inputs (`bulk_channel`) to 1.7 million (`position`) | No failure |
| ThreadSanitizer: bulk service, API, files, daemon | 108 tests | One kind of report, at exit inside the uninstrumented logging library. It is suppressed. |
| `scenarios/soak.toml`, before and after the fixes | 24 virtual hours each | Every bound held and every safety count was 0. Resident memory, the lab's checkers included, went from 16.1 to 19.6 MB, and in the second run from 20.5 to 22.0 MB. A third run, at eaae7b8, passed with a peak of 23 MB. |

### Ten minutes for each fuzzer

Under both sanitizers, on six shared cores. `media` ran the parser of the
[third review](dependency-review.md#third-review-media-aead-limits-and-tun-offloads), seeded with encoder output.

| Fuzzer | Inputs in 601 s | Fuzzer | Inputs in 601 s |
| --- | --- | --- | --- |
| `bulk_channel` | 64,122 | `media` | 3,675,700 |
| `config` | 415,219 | `position` | 214,956,182 |
| `erasure_decoder` | 2,984,147 | `records` | 3,834,932 |
| `file_protocol` | 16,833,514 | `relay_multicast` | 53,536,246 |
| `handshake` | 362,498 | `serial` | 26,135,356 |
| `ip_packet` | 2,056,845 | | |

None of these failed. `faulty_peer` failed after 10,804 inputs: a peer's clock jumped by about 2^57 µs, which overflowed the
integer sum of a `DelayEstimator` window. With that sum in floating point, two runs of 721 s (14,645 and 15,348 inputs,
14,560 edges) found nothing more.

### With the store's migration and repair

`bulk_store` changes up to 512 bytes of a store of format 1 or 2. All 17 fuzzers ran for 180 s on shared cores, and none failed.

| Fuzzer | Inputs | Fuzzer | Inputs |
| --- | --- | --- | --- |
| `bulk_store` | 8,350 | `ip_packet` (classifier, RTCP) | 618,996 |
| `config` (roster) | 95,175 | `media` | 183,194 |
| `file_channel` | 199,306 | `position` | 5,343,188 |
| `fleet` | 46,414 | `relay_multicast` | 10,951,890 |
