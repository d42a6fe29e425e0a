# A fast link that barely works kept commands off a satellite

**Open. Found by** an independent tester (a model): with a mesh at 90% loss beside a lossless satellite, 1,494 of 2,000
commands arrived. With the mesh cut, all did.

**Cause.** Each frame that passed ended the outage at the receiver, and each acknowledgement took the sender off the
satellite.

**Attempt, reverted.** A detector found from the gaps in packet numbers that a path had lost about 80% or more for 1 s. While
another path worked, the receiver then neither acknowledged it nor counted its frames as contact, so both ends treated it as
failed by their usual rules. Five frames within seven packet numbers ended that. More repeats on the mesh were rejected by
calculation: at 98% loss, all that fit a deadline deliver 43%.

The case passed, but a reviewer (a model) showed two worse faults. Video was late for over 1 s after 9 of 16 recoveries to 45%
loss, because the grace period did not start while the path was abandoned. A mesh at 80% loss was abandoned for a 100 kbit/s link,
and voice fell from 95% to at most 13%. A fix must weigh the other link's capacity, and stop admitting late packets on weaker
evidence than it needs to use the path again.

**Test.** The cases `realtime-marginal-mesh-blocks-satellite`, `deadline-video-late-after-lossy-mesh-recovers` and
`overload-lossy-mesh-abandoned-for-thin-link`; `SlowPathTest.MeshThatRepeatsCanRepairKeepsItsDeadline` for 30 to 60% loss.

**Open: a rate that collapses under an upload.** When a mesh with a 2 s buffer falls from 20 Mbit/s to 200 kbit/s, no
command arrives for 3.3 s. The data already in the buffer takes 2 s, and it is Kestrel's own queue on a link whose delay
is short. A command by satellite would be late by the promise, so this was not changed.
