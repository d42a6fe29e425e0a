# One receive path for group packets

**Problem.** Independent testers (models) found seven ways for a group packet to arrive twice, out of order or not at
all. Tree packets, a hub's copies and unicast copies reached the host through three functions. Their two filters were
keyed by a peer's position in a route and by `PeerId`, lived on the shard that owned the peer, and were skipped for an
origin without a known certificate. A rename, a new key, a second gateway or a look-up changes each of those.

**Design.** `GroupDelivery` is the only path. The primary shard resolves the sender's tag to a peer at the moment of
delivery, checks the source address, and asks one `DuplicateFilter`. The origin's shard then writes the packet, because
the command guard needs its `Peer`.

- The filter's key is the flow: addresses, ports and DSCP. A sender is a tag, whether it is a gateway or a hub. It
  applies to every packet, because a member cannot know that a LAN has no second gateway.
- A sender that missed the flow's last packet takes over when its packet's ingress time, a lower bound, is later than
  that delivery. `default` packets have no ingress time on the wire, and keep the silence of 250 ms.
- The stream mergers moved to the primary shard too. Only a packet with an extended or expired deadline visits its
  origin's shard first.
- A packet whose source does not match its sender waits for a look-up until its deadline, and for 3 s at most.

**Options that were not taken.**

| Option | Why not |
| --- | --- |
| A filter on the shard of the source's route | The route moves to the primary shard when the second gateway becomes known, which is when the filter's history is needed. |
| Sequence numbers from the origin | Two gateways number one LAN's packets differently, so the content has to be compared anyway. |
| Replaying no command from the backlog | A member that connects after a solicitation would lose the first command. The backlog now gives a packet only to a member that was never offered it. |
| An ingress time for `default` packets | A byte or two in each packet of all such traffic, for a case that a silence covers. |

**Cost.** A hash of each delivered payload and 24 bytes for 7 s. On a node with several shards, a unicast copy from a
peer of another shard crosses threads twice. The latency of that was not measured.

**A wrong guess.** The backlog first skipped a member whose tag or instance had been served. `RandomIdentityTest` then
reordered a packet on 4 of 166 seeds: a member that restarts and then changes its key has neither. The backlog now adds
both for each member that it skips. Seeds 0 to 299 pass. Before this change, all of seeds 0 to 15 failed.

**What remains.** A `default` packet that only the slower of two gateways forwards can follow a later one, if the flow
has been silent for 250 ms. For up to 1 s after a sender changes its key, or 7 s in the `default` class, a datagram that
equals one from before the change is taken for a copy.
