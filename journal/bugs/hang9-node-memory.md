# Memory had no bound for the node

**Found by** a black-box test. A multicast flood took 659 MiB and kept it, and the limits for each peer added up to 70 GiB for 1,000 peers.

**Fix.** `MemoryAccount` sums all peers, and refuses video and elastic packets above the node's limit. Dashboard clients are covered in [slow-clients.md](../slow-clients.md).

**Left.** Commands, voice and positions have only the limit for each peer, so that no other peer can take their memory.

**Tests.** `NodeMemoryTest`, and the case `scale-multicast-memory`.
