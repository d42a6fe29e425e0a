# Journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the
code at the time of writing. *(Replaced: ...)* marks a value that a later decision changed, and [docs/](../docs) describes the present.

[bugs/](bugs) has one entry for each bug: who found it, its cause, the fix, the attempts that failed, and its test. Bugs with one cause share an entry, and
[bugs.toml](../tests/cases/bugs.toml) names the entry of each ID.

## Deadlines and commands

| Entry | Question |
| --- | --- |
| [clock-bound.md](clock-bound.md) | How can a receiver bound a packet's age without synchronized clocks? |
| [deadline-rule.md](deadline-rule.md) | Can one rule without an assumption about asymmetry replace the clock rules? |
| [capacity-allocation.md](capacity-allocation.md) | Can a receiver divide a shared medium among its senders? |
| [queue-model.md](queue-model.md) | Can one queue model for each path replace the rate controllers? |
| [ingress-time.md](ingress-time.md) | When did the application send this packet? |
| [commands.md](commands.md) | How are commands repeated on a radio, and on links that fail? |
| [command-verdict.md](command-verdict.md) | When does status say that P1 fails? |
| [redundancy-cost.md](redundancy-cost.md) | Which links carry a command's copies, and what changes on a radio with turns? |
| [radio-delay.md](radio-delay.md) | How is a radio's own delay told from its queue? |
| [kernel-queues.md](kernel-queues.md) | How do commands pass a flood in the host's own queues? |
| [command-slack.md](command-slack.md) | How do commands survive a load on their only link? |
| [outage-or-queue.md](outage-or-queue.md) | How is a link's failure told from the sender's own queue? |

## Rate control and video

| Entry | Question |
| --- | --- |
| [congestion-control.md](congestion-control.md) | How fast may each class send? |
| [urgent-overload.md](urgent-overload.md) | How do commands survive an overload of voice or positions? |
| [private-paths.md](private-paths.md) | When may a sender ignore a delay that it did not cause? |
| [load-reports.md](load-reports.md) | Can nodes report their load instead of guessing it from the delay? |
| [wifi-uploads.md](wifi-uploads.md) | How do uploads leave airtime on a medium whose senders take turns? |
| [wifi-turns.md](wifi-turns.md) | Which copies, acknowledgements and pings are worth a turn on Wi-Fi? |
| [airtime.md](airtime.md) | Where does the airtime of a full Wi-Fi mesh go, and what removes it? |
| [assured-rate.md](assured-rate.md) | How does an upload keep a share of a path whose delay misleads it? |
| [airtime-budget.md](airtime-budget.md) | How do many talkers share a narrowband mesh without a collapse? |
| [per-node-queues.md](per-node-queues.md) | How does priority work where senders share no queue? |
| [video-shedding.md](video-shedding.md) | Which video is dropped when not all fits? |
| [video-focus.md](video-focus.md) | How does an operator put one node's video first? |
| [video-fallback.md](video-fallback.md) | How does a fixed-rate camera keep a picture on a slow link? |
| [video-hub.md](video-hub.md) | How does group video cross an uplink once, and never fare worse for it? |
| [block-sizing.md](block-sizing.md) | How large is a block, and how much parity does it get? |
| [erasure-decoder.md](erasure-decoder.md) | How are missing packets recovered as soon as possible? |
| [encoder-feedback.md](encoder-feedback.md) | Which rate is an encoder told? |

## Protocol and network

| Entry | Question |
| --- | --- |
| [wire-format.md](wire-format.md) | Which format serves both a radio and a mesh? |
| [sessions.md](sessions.md) | How are ciphers called, and serial frames delimited? |
| [path-mtu.md](path-mtu.md) | What happens at an MTU black hole or a blocked port? |
| [overhead-budget.md](overhead-budget.md) | How do handshakes and probes stay small in a fleet of mutual peers? |
| [tree.md](tree.md) | Can one tree carry the routes, groups and time of 1,000 moving nodes? |
| [extensible-protocol.md](extensible-protocol.md) | How can a fleet be upgraded one node at a time? |
| [peers-on-demand.md](peers-on-demand.md) | Which connections does a node of a large fleet hold? |
| [peer-demand.md](peer-demand.md) | Which peer is sought, and how often? |
| [admission.md](admission.md) | How does a node with only a certificate find and admit its peers? |
| [certificates.md](certificates.md) | How should a vehicle join, and be revoked, from one node? |
| [command-guard.md](command-guard.md) | Where is it decided who may command? |
| [group-exclusion.md](group-exclusion.md) | How is a revoked node kept out of the groups? |
| [long-routes.md](long-routes.md) | How are routes of up to eight hops found, and what do they cost? |
| [hop-delays.md](hop-delays.md) | How does a route tell its delay from the queues of its hops? |
| [route-airtime.md](route-airtime.md) | Why did video on several routes cost commands? |
| [moving-routes.md](moving-routes.md) | Why did commands fail among moving nodes, and what does a post's death cost? |
| [relays.md](relays.md) | How do the promises hold across a relay? |
| [multicast.md](multicast.md) | How did a group packet reach every member over pairwise sessions? |
| [group-tree.md](group-tree.md) | How does a group packet reach 1,000 members without a session with each? |
| [group-receive-path.md](group-receive-path.md) | How does a group packet arrive once, whichever way it comes? |
| [secrets-on-the-trees.md](secrets-on-the-trees.md) | How do members that are no peers share a group's secret? |
| [campaign-scale.md](campaign-scale.md) | What do groups need on a slow mesh, among 250 peers and in a moving division? |
| [status-evidence.md](status-evidence.md) | What may the status conclude about idle peers, incoming video and delay? |
| [event-log.md](event-log.md) | Where do events come from, and how are they kept without waiting for the disk? |
| [node-summaries.md](node-summaries.md) | How does a post learn the state of 1,000 nodes, and why one of them lost its video? |
| [allowances.md](allowances.md) | How do a metered link and its allowance bind both ends, across restarts and wrong clocks? |
| [fleet-state.md](fleet-state.md) | How do a roster, priorities and summaries reach their nodes at little cost? |
| [classification.md](classification.md) | Which class does a packet get? |
| [flow-classes.md](flow-classes.md) | Why does a whole flow have one class? |

## Bulk and files

| Entry | Question |
| --- | --- |
| [bulk-protocol.md](bulk-protocol.md) | How does a message arrive exactly once? |
| [bulk-store.md](bulk-store.md) | How is it stored quickly and durably? |
| [bulk-identity.md](bulk-identity.md) | Why does no retry or old disk make a second copy? |
| [verified-delay.md](verified-delay.md) | How does a receiver know that a longer delay is no queue of Kestrel's? |
| [unverified-answers.md](unverified-answers.md) | What does the store answer when it cannot know? |
| [bulk-repair.md](bulk-repair.md) | What does a read error or a damaged store cost? |
| [full-disk.md](full-disk.md) | What happens while the disk stays full? |
| [keep-sent.md](keep-sent.md) | How does a sent file survive the loss of the receiver's disk? |
| [file-transfer.md](file-transfer.md) | How does a file outlive its messages? |
| [role-uploads.md](role-uploads.md) | How does an upload survive the loss of a post? |
| [role-carrier.md](role-carrier.md) | When does an upload leave its post? |
| [stored-data-receiver.md](stored-data-receiver.md) | Who gets stored data after a rename, a swap or a new key? |
| [file-speed.md](file-speed.md) | How does `kestrel send` keep up with rsync? |
| [file-identity.md](file-identity.md) | When are two files the same, and what does a file cost the inbox? |

## The daemon and its host

| Entry | Question |
| --- | --- |
| [data-path.md](data-path.md) | How do packets pass the kernel cheaply? |
| [speed.md](speed.md) | What limits throughput and scale? |
| [time-breakdown.md](time-breakdown.md) | Where does the main job's time go, and how far is it from the limits? |
| [shards.md](shards.md) | How does a gateway use several cores? |
| [http-server.md](http-server.md) | Which server holds thousands of idle connections? |
| [slow-clients.md](slow-clients.md) | How is memory bounded if no client may wait for another? |
| [stopped-daemon.md](stopped-daemon.md) | Where does overlay traffic go while the daemon is stopped? |
| [state-files.md](state-files.md) | What does a state file that cannot be read mean? |
| [systemd-unit.md](systemd-unit.md) | Does the package work on a bare system? |
| [archives.md](archives.md) | How does one build run on any distribution? |

## Testing

| Entry | Question |
| --- | --- |
| [lab.md](lab.md) | How do the simulator and the namespace lab share one core? |
| [link-models.md](link-models.md) | How are real radios modeled, and what can video reach on them? |
| [distributions.md](distributions.md) | How are two builds compared, and what does CI assert? |
| [campaign-lab.md](campaign-lab.md) | How does the lab judge 1,000 moving nodes, and how far is the engine from that target? |
| [namespace-lab.md](namespace-lab.md) | How does the emulator stay punctual and clean up? |
| [fuzzing.md](fuzzing.md) | What did random and hostile inputs find? |

## Records of runs and reviews

| Entry | Contents |
| --- | --- |
| [baseline.md](baseline.md) | The results of the commits that later work is measured against. |
| [audit.md](audit.md) | The promises, checked from outside. |
| [unlisted-bugs.md](unlisted-bugs.md) | What became of twenty problems of 0.3.0 that its known issues omitted. |
| [promise-exceptions.md](promise-exceptions.md) | What became of each exception in the first release's manual. |
| [upgrade.md](upgrade.md) | Running fleets of earlier releases, upgraded with a backlog. |
| [dependency-review.md](dependency-review.md) | The code, read against the documentation of its dependencies. |
