# A rename in the fleet file stranded and repeated messages

**Found by** an independent tester (a model): after one `name` was edited, 0 of 5 confirmed messages reached the node, and 5 of 5
acknowledged ones were returned again.

**Cause.** `kestrel fleet` finds a key by its directory's name, so the node got a new key and a new name at once, and its old key was
revoked. Peers follow a change of either, but both together are a new node. A copy of a node's directory also revoked its key.

**Fix.** The command stops when a new name has a removed node's address and no directory, and names both remedies. It never revokes
the key of a listed node.

A reviewer (a model) showed that the directory which the command keeps for a retired node passed for that answer, so one with a revoked key
counts as missing.

**Rejected.** Moving the key automatically would keep trusting a stolen vehicle whose replacement takes its address.

**Cost.** Replacing a vehicle in one run needs an empty directory. A change of both name and address is taken for another node.

**Test.** `FleetCommandTest.NewNameWithARemovedNodesAddressNeedsADirectory` and `CopyOfANodesDirectoryDoesNotRevokeItsKey`; the case
`operator-fleet-rename-strands-messages`, which follows the error's remedy.
