# Commands stopped for up to 4 s after a relayed route's delay rose

**Found by** a reviewer (a model), with two relays whose last hops rose from 15 to 150 ms at 12% loss. The gap had been 0.5 s.

**Cause.** A regression of the first [delay probes](own-queue-taken-for-delay.md#delay-probes): the receiver discarded packets until a probe had verified the rise. Probably a lost probe
backed off; that was not traced.

**Fix.** That attempt was reverted. **Test.** The case `routing-relay-delay-rise-stops-commands`.
