# Metrics and `ping` showed a live link as dead

**Found by.** An independent tester (a model).

**How it showed.** `kestrel_path_alive` was 0 while every command arrived on a second path of that link. `ping --link sat` gave
the same output for a healthy satellite and a cut one.

**Cause.** The metrics exported the first path of each name. A ping used the command class, which sends nothing on a link that it
avoids.

**Fix.** A name stands for its busiest live path. Without `--class`, a ping takes a class that uses the link. If the class avoids
a live link, the answer says so and gives the reason. Commands whose acknowledgement comes after their deadline wait to be
confirmed before they count as expired.

**Attempts and cost.** Always pinging in the default class would fail on a radio beside a mesh, which only commands use.

**Test.** `NodeRoutesTest.LinkWithSeveralPathsIsAliveWhileOneIs`, `DaemonCommandTest.PingNeverReportsAnAvoidedLinkAsSilent`; the
cases `operator-metrics-live-link` and `operator-ping-slow-link`.
