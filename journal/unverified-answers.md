# Answers that say what the store cannot prove

**The problem.** Seven bugs of the store had arguments that no fix exists: LOSS31, WRONG47, WRONG57, WRONG79, WRONG80, WRONG84 and WRONG85. Each argument gives two histories with equal inputs, and each held when it was
checked. They show that the store cannot know the answer. In five of them it nevertheless gave one without a qualification. Further inference had been tried, and each rule had moved the error to the other history.

**The decision.** The store keeps its decisions, and marks the answer where it has no proof.

| Mark | Set when | Bugs |
| --- | --- | --- |
| `lifetime_unverified` | The downtime that a lifetime counts may be off by more than the error of a measurement | LOSS31, WRONG80 |
| `Kestrel-Age-Unverified` | The message arrives later than the earliest possible end of its lifetime | WRONG79 |
| `Kestrel-Gap-Unverified` | A start without proof of a current store lies between two epochs of a stream | WRONG57, WRONG84 |
| `Kestrel-Stream-Start` | Neither node has a record of the stream | WRONG57, WRONG84 |

**Lifetimes.** Each epoch keeps by how much its downtime may be overstated and understated, and up to which downtime those bounds account. Anything beyond is unbounded, so a repair, a redirect or an older
store yields a mark without code of its own. One flag for "measured" would be simpler, but would mark a message that was posted between two short reboots, and an expiry that the uptime alone proves. The flag of an expired
message is stored when it expires. Computed from the bounds, it would clear within one lifetime, before most operators look.

**Gaps.** An image of a disk equals a reboot, so the mark must follow every reboot of the sender, clean ones too. It is on one message of each stream, at the position where the loss would be. Trusting a clean stop was rejected,
because most images are taken after one. Setting `Kestrel-Gap` was rejected, because programs act on it as a loss. A restart of the daemon has the commit counter as proof, and marks nothing.

A header after every reboot is noise, so narrower rules were examined again. None is sound:

| Evidence | The history that it misses |
| --- | --- |
| The record of a clean stop | The image is taken after that stop, and has the record. `GapIsUnverifiedOnceAfterARebootOrARestoredImage` runs both histories. |
| The receiver has seen no boot that the store lacks | The lost boot was out of range, which is when messages stay in the store. |
| The peer's clock shows a short downtime | It bounds the lost run's length, and not its posts. Vehicles are also off for whole nights. |
| A boot counter outside the disk, as in a TPM or in UEFI's monotonic count | Probably none, on hardware that has one. No such hardware was available, so it was not built. |

**New pairs.** Two wiped nodes equal a new pair, so a warning would be on every first contact and mean nothing. `Kestrel-Stream-Start` is a fact instead, which is true in both histories. The reader has the one memory that
differs, and knows that it has read this stream before. The sender's store id on every message was the alternative. It does not cover a stream that a restored image lacks.

**A wrong guess.** The first version set the two marks only when an epoch was created. The random test then found, in 2 of 500 seeds, a repeat that followed no mark: the marked message was a second copy, which the receiver
discarded, and its marks waited on a disk that was then lost. A receiver that has lost its records of a stream now sets `Kestrel-Gap-Unverified` too.

**The random test** used to allow any lifetime to be off by the jumps of the wall clock, and excused every gap and repeat without evidence. It now allows those only with the mark, and fails on a mark for which
no reboot or lost disk accounts. The stricter test failed 10 of its first 10,000 runs on fresh seeds, for three reasons:

| Runs | Fault | Fix |
| --- | --- | --- |
| 4 | A wiped receiver moved the marks of an epoch whose messages were still to come to a later epoch. `Kestrel-Gap` and the expired count had [always had this fault](bugs/store-marks-moved-to-later-epoch.md). | An epoch that is still being sent keeps its marks. |
| 4 | A restored receiver deleted a marked message that the sender had since expired, and its marks with it. | The next message has `Kestrel-Gap-Unverified`. |
| 2 | A read-only sender skipped a delivered message that the receiver had lost, and the expiry had no mark. | That skip sets it too. |

The next 6,000 runs found one more of the last kind: the sender then rebooted with its clock set back, so no record explained the skip. Any early skip of a message with an unverified lifetime is now marked.

After all of these fixes, both variants of the test passed 5,000 fresh seeds each.

**Cost.** No frame grows unless a lifetime is unverified. An epoch with unverified downtime has up to 16 more bytes.
