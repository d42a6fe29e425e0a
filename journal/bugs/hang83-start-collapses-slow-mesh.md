# Members that start together overload a slow mesh

**Found** in the simulator, among drawn meshes. With 13 to 21 mutual members on about 1 Mbit/s, the queue of handshakes, first probes and subscriptions reached seconds before any program sent a packet.

**Cause.** The [overhead budget](../overhead-budget.md) slowed to no less than a quarter of its rates, which were chosen for Wi-Fi.

**Change.** The turns for idle peers slow further as the queue grows from 12 to 50 ms. Forty drawn meshes have 9 to 21 members, with 45 to 110 kbit/s for each. On three seeds of each, the commands on time from
10 to 25 s after the start rose from 0.74 to 0.82, and the runs below 0.85 fell from 44 to 25 (simulator).

**Still open.** Seventeen members on 730 kbit/s get no command through in 40 s, with or without the change: 1,200 control frames a second keep a queue of 2 s. A path that starts behind the queue takes it for its delay,
and its first probes and subscriptions are outside the budget. Slowing only the first contacts gained less.

**Cost.** Behind a queue of 50 ms, idle peers are probed a quarter as often as before. A member that returned behind another program's TCP was heard about as well (0.93 of its voice against 0.94, 24 drawn meshes).
The relay and `air-` scenarios showed no difference on 30 seeds, and `air-fairness` none on 10.

**Tests.** `GroupOverloadTest.MembersThatStartTogetherLeaveRoomForCommands`. The case `network-members-start-on-slow-mesh` shows what is open.

**With [the trees](../group-tree.md),** the case loses 2.1% of the commands on one of 12 fresh seeds, and passes on the others.
On 40 further seeds, 5 lose over 1% and 2 have late commands; the worst delivers 62%. Before the changes for large campaigns, 4 failed, one with late commands, and the worst delivered 98%.
