# Two `lan` nodes reordered voice

**Found by** an independent tester (a model): on an Ethernet with two such nodes, a listener got packets after later ones.

**Cause.** [The fix for loops](wrong31-lan-loop.md) makes the second node hold a packet until it sees whether the first has written it, and then wrote it whatever had passed meanwhile.

**Fix.** A held packet that a later one has overtaken is dropped, and a node that becomes the first writes what it holds first.

**Test.** `LanArbiterTest.KeepsEachFlowInOrder`.
