# A link with a /32 address could not use its gateway (HANG96)

**Found by** a reviewer (a model), from a report about cellular modems. The link never connected, and the log gave the kernel's error.

**Cause.** The kernel refuses a gateway that no route of the interface covers, unless the route has `RTNH_F_ONLINK`.

**Fix.** The link's routes have that flag while the gateway is outside the interface's subnets. A mistyped gateway then causes no error, so the link's line in the log names the assumption.

**Test.** `LinkManagerTest.UsesAGatewayOutsideTheSubnetsOfItsInterface`.
