# Packets exceeded `max_deadline_ms` after a fast link failed

**Found by** a reviewer (a model): after a mesh was cut, 1,238 commands were delivered at over 300 ms with `max_deadline_ms = 250`.

**Cause.** The rule that keeps a flow alive after a one-way rise of the delay judged the round trip by the lowest return delay ever
measured, which was that of the dead mesh.

**Fix.** The rule applies only while the rise above the lowest delay, which the path certainly has, fits `max_deadline_ms`.

**Limit.** The lowest delay is known only to within its own round trip, so a packet can exceed the limit by the fast link's delay.

**Test.** `DeadlinePolicyTest.FailedFastPathDoesNotLiftMaxDeadline`; the case `deadline-max-deadline-exceeded-after-mesh-cut`.
