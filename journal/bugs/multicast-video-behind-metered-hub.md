# Multicast video and default traffic never reached a member behind a metered hub

**Found by** an independent tester (a model). Two vehicles on metered LTE, which each reach only the post, exchanged positions but 0 of 100 other datagrams.

**Cause.** A member is known from its subscription, which needs a session, and idle peers open no route over metered hops. The gateway repeats only voice and positions.

**Fix.** A group packet of another class counts as traffic for each peer that a gateway serves and that has not subscribed, which starts the search.

**Cost.** The packets before the subscription are lost. The first such packet connects every peer behind the gateway, also those in other groups.

**Test.** `GroupUnicastTest.ReachesAMemberBehindAMeteredHub`.
