# Copies of commands filled a thin link

**Found by** an independent tester (a model). Of commands to 12 drones over the post's satellite, 48% arrived.

**Cause.** Copies were planned for 15% loss whatever the link's rate, and each peer's controller accepted a long queue.

**Fix.** Copies on a thin path count as costly and follow its measured loss, and the queue model limits them. See [redundancy-cost.md](../redundancy-cost.md) and [queue-model.md](../queue-model.md).

**Tests.** `RedundancyTest`, the scenario `link-thin`, and the three cases of the tester.
