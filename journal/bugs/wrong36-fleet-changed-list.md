# The steps that `kestrel fleet` printed cut a node off

**Found by.** An independent tester (a model).

**How it showed.** After a key replacement the node itself was not listed as changed, and its daemon refused the reload. Of 52
changed nodes, 20 were named.

**Cause.** Only a different `kestrel.toml` counted as a change, a new key needed a restart, and the list was shortened.

**Fix.** A new key counts as a change, a reload accepts it, and every name is printed, also when a write fails halfway.

**Test.** `FleetCommandTest.NodeWithReplacedKeyIsListedAsChanged` and `NamesEveryChangedNode`,
`KestreldPairTest.TakesANewPrivateKeyInAReload`; the cases `operator-fleet-key-replacement` and `operator-fleet-changed-list`.
