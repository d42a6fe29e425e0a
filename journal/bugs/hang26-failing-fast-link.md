# A fast link that barely works kept commands off a satellite

**Found by** an independent tester (a model): with a mesh at 90% loss beside a lossless satellite, 1,494 of 2,000
commands arrived. With the mesh cut, all did.

**Cause.** Each frame that passed ended the outage at the receiver, and each acknowledgement took the sender off the
satellite.

**Fix.** `HeavyLossDetector` finds from the gaps in packet numbers that a path has lost about 80% or more for 1 s. While
another path works, the receiver then neither acknowledges it nor counts its frames as contact, so both ends treat it as
failed by their usual rules. Five frames within seven packet numbers end that. More repeats on the mesh were rejected by
calculation: at 98% loss, all that fit a deadline deliver 43%.

**Cost.** On such a link, commands take the satellite's delay although a few could have arrived in 80 ms.

**Test.** `SlowPathTest.MeshThatLosesMostFramesDoesNotKeepPacketsOffTheSatellite`, and
`MeshThatRepeatsCanRepairKeepsItsDeadline` for 30 to 60% loss.

**Open: a rate that collapses under an upload.** When a mesh with a 2 s buffer falls from 20 Mbit/s to 200 kbit/s, no
command arrives for 3.3 s. The data already in the buffer takes 2 s, and it is Kestrel's own queue on a link whose delay
is short. A command by satellite would be late by the promise, so this was not changed.
