# How is a revoked node kept out of the groups?

## The problem

All nodes share one link key ([group-tree.md](group-tree.md)). In 0.3.0 a node that removed a peer named it in the next
key, and every node obeyed every name. Independent testers (models) showed five faults of that: a revoked guest returned
after restarts, a guest's authority cut our own vehicle off, narrowing `peers` and the upgrade to certificates silenced
36 of 52 members, and a removed authority kept the key through a rolling restart. The names were unsigned state in
memory, made from an event (a removal) that has several causes.

## Options

| Option | Result |
| --- | --- |
| 1. No names: each node gives the key to the peers that its own policies accept | Worse than 0.3.0. The revoked guest heard 50 of 50 packets even before a restart, because its own agency rightly ignores our policy and passed the key on. |
| 2. Option 1, and a policy marks the revoked keys that its authority never certified. While one is marked, our nodes keep the key from all other agencies. | All five cases passed. But a real audit of 64 daemons on a full mesh delivered 213 packets of informed senders to a revoked guest, for 4 s beyond the limit. A mistyped key split the agencies for good. It also put the node's tag into the key id, which made every certificate and policy of 0.3.0 unreadable. |
| 3. **Chosen.** Names, each with the authority that decided it, derived from what the node knows to be revoked | All five cases pass, and the formats of 0.3.0 stay. |

The first wrong guess was that one shared key could serve two agencies that disagree: "our revoked guest must lose the
key" and "their revocation must not take it from our vehicle" mirror each other.

The second was that the names only duplicated the policy. They are a second, quicker channel. A node that lacks the
policy passes each new key to the revoked node, so under option 2 the *last* node to be informed decides when that node
stops hearing. With 20 nodes, 20% loss and five nodes whose policy is 15 s late, the revoked node heard 50 of 50 packets
in all 9 samples from 5 to 13 s after the revocation under option 2, and 0 under option 3.

## The rule

`RevokedNodes` keeps facts: the peers that new settings removed, and the revoked certificates that were presented or
stored. It derives the exclusions from those and the current settings at each change.

- With a certificate, only a revocation excludes. Any other removal only replaces the key. Without one, a removal is the revocation, as before.
- An exclusion carries its authority's tag. All nodes pass it on, because two agencies that each dropped the other's names would replace the key in turn for ever. A node obeys its own authority's, and any that names a foreign peer.
- A revoked foreign certificate that its own authority has not revoked is *disputed*. It adds the exclusion "all foreign nodes", and is stored with the peers' certificates. A post then forwards between its trees and each foreign node on sessions.
  The trigger is a certificate that was seen, so a mistyped key has no effect, and policies of 0.3.0 need no mark.
- The policy lists the tags of the last 32 revoked nodes of its own authority. Without them a member that had never met the revoked node delivered its packets for up to 0.4 s after it had the policy (1 of 24 seeds of the simulation below).
  All tags would have cut the capacity from 8,000 revocations to 5,400.

I also considered letting the other agency's node report the dispute, since it holds our policy and knows the revoked
node. That would cover a node that none of ours has seen. But the gateway must be a post of the *revoking* side, and the
report would have to cross the other agency's nodes that know neither, so it was not built.

## Measured

Virtual time, 60 nodes that connect on demand, on one mesh with 20% loss, 36 seeds. In half the post dies at the
revocation, and in a third ten nodes, with the revoked one, are cut off for the first 3 s. In a large fleet each node
tells only three peers of a policy at once, and the rest 2 s apart, so without the post some node hears late. A node
whose peer the link key excludes therefore asks a random peer each second.

| Range over the seeds | Without asking | With it |
| --- | --- | --- |
| Until all nodes have the policy | 0.6 to 9.2 s | 0.5 to 3.3 s |
| The same with the partition | 3.4 to 4.7 s | 3.6 to 6.1 s |
| Until the revoked node hears the last packet | 3.1 to 4.9 s | 3.1 to 4.3 s |
| The same with the partition | 3.9 to 6.1 s | 3.7 to 6.3 s |
| Its packets that an informed node delivered | 0 | 0 |

The revoked node hears for 3 s because a large fleet keeps sending under the old key for that long, so that no listener
loses voice. This mesh does not fill, and a fleet without groups has no link key to prompt it.

Three real audits of about 20 daemons (seeds 7301 to 7303, 120 s of faults each, before the asking) made 725 checks of
revocations, with no violation. The audit of 64 daemons was not repeated.

## Costs

- A name takes 8 bytes in a hello instead of 4.
- During a dispute, a foreign node needs a session with the talker or with a post that is a member. In the prototype a guest exchanged voice with 14 of 14 engines through the post, and without it with 6 on its own mesh and 0 on another.
- A removed authority's node keeps the key until every node has removed it, and up to 3 s longer. In 0.3.0 one removal cut it off at once, also from the nodes that still trusted it.
- A revoked foreign node that none of ours has ever seen hears through its own agency. A foreign node in a `[[peer]]` table counts as our own.
- [MISS90](bugs/one-removal-excludes-a-member.md) remains for fleets without certificates.
