# The first `kestrel fleet` after an upgrade replaced a renamed node's key

**Found by** an independent tester (a model). The node's confirmed messages then never arrived.

**Cause.** An output directory of 0.1.0 has no list of revoked keys, so the command infers it: a node that one of its peers omits was
removed. It compared names, and no peer's file has the new name yet.

**Fix.** A node counts as listed by its name or by its public key. The key alone would not do, because an operator may have replaced
`public.key` since the last run. **Test.** `FleetCommandTest.RenamedNodesKeepTheirKeysWithoutARevocationFile`.

**The first fix was incomplete.** A reviewer (a model) kept an old copy of the post's directory, which omits the nodes that were added later, and
their keys were replaced. A peer now omits a node only if every directory with its key does. Test: `AnOldCopyOfADirectoryRevokesNoKeyWithoutARevocationFile`.
