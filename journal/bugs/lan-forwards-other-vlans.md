# `lan` forwarded the multicast of other VLANs (SEC18)

**Found by** a reviewer (a model) who compared the code with the kernel's interfaces. With `lan = "eth0"`, 10 of 10 group packets that were tagged for VLAN 20 reached the peer.
That VLAN may be a link's, so a host without a key could speak on a voice channel.

**Cause.** A packet socket for all protocols gets tagged frames too, with the tag moved to their metadata. The daemon ignored the tag. It also ignored the EtherType, so any
multicast frame whose payload parsed as IP was forwarded.

**Fix.** The socket's BPF filter accepts only IPv4, IPv6 and the nodes' announcements, untagged or with VLAN ID 0, which carries only a priority. To serve a tagged VLAN, `lan` names its interface.

**Test.** `LanSocketTest.ReceivesOnlyTheIpFramesOfItsOwnVlan`.
