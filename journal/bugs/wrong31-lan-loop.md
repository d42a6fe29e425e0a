# Two `lan` nodes on one Ethernet looped a datagram

**Found by** an independent tester (a model). One datagram of a tablet arrived 1,840 times in 10 s.

**Cause.** Each node read the other's output as new input. Without the loop, both would still forward each datagram in each direction.

**Fix.** The nodes announce themselves on the Ethernet and ignore each other's frames. `platform/lan_arbiter.cpp` lets the lowest address write at
once and the others only what it missed. `engine/multicast/duplicate_filter.cpp` merges the two forwarded copies at each receiver.

One elected forwarder was rejected: a drone that reaches only the other node would be cut off.

A reviewer (a model) found that the first version wrote a held packet after later ones. Such a packet is now dropped, and a node that becomes the first writes what it holds first.

**Cost.** A packet that only a later node receives reaches the LAN up to 100 ms later. The LAN can still get two copies if the first node's copy
arrives within the Ethernet's delay of the end of that wait.

**Tests.** `SharedLanTest`, `LanArbiterTest`, `DuplicateFilterTest`, `GroupDeliveryTest.DeliversOnceWhatTwoNodesOfALanForward`.
