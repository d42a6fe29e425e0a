# A reload was accepted and ignored for a removed path and for bulk's policy

**Found by.** An independent tester (a model).

**How it showed.** After both nodes removed a path and reloaded, 17 MB of an upload still used it. After a change from `duplicate`
to `best`, bulk still sent twice its payload.

**Cause.** Each end learned the path again from the other's probes. The channel's flow took its policy once, and is never retired.

**Fix.** Removing a path starts a new connection with that peer, which has only the configured paths. The channel stops reading
until its flow is acknowledged, and continues in a new flow.

**Attempts and cost.** Refusing to learn the path for a while cannot work: the other end's copy stays alive, because its
acknowledgements return on another link. Packets in flight to that peer are lost at the switch, as at a restart. A change of
policy pauses bulk for about a round trip.

**Test.** `tests/engine/reload_test.cpp`; the cases `operator-removed-path` and `operator-bulk-policy-reload`.
