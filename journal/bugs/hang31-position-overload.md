# Positions just above a link's rate delivered nothing

**Found by** an independent tester (a model). 400 kbit/s of events on 300 kbit/s of LTE delivered 0.

**Cause.** A sender gives up a packet that has waited half of its time if a backlog follows it. But events with a key wait in the flow's queue, and the sender saw only the one packet that had left that queue. So each packet started just in time and arrived too late. The same fault for superseded positions and for `default` datagrams had already been fixed.

**Fix.** The backlog includes the flow's queue.

**Test.** `ClassIsolationTest.PositionsJustAboveALinksRateUseMuchOfIt`.
