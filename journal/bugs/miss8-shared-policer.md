# Many video senders overload one policer (MISS8)

**Open. Found by** an independent tester (a model). Twenty senders of 200 kbit/s offer a policer of 3 Mbit/s 1.6 times its rate.

**Cause, as reported.** A policer makes no queue, so each sender takes its drops for radio loss and adds parity.

No fix for these small streams has been attempted.

**Test.** The case `capacity-shared-policer`.
