# A vehicle misses an order when the fleet falls back to its radios

**Open. Found by** the simulations of `fleet-serial-only`, whose bound for the orders permits it. On one of ten seeds, one vehicle misses one order of
320, which is 99.69%. The radios lose 10%. The cause was not traced, and no fix was attempted.

**Test.** The case `radio-fleet-misses-one-order`.
