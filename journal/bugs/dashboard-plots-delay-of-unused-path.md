# The dashboard plotted the delay of a path that the class did not use

**Found by** an independent tester (a model). Voice took 320 ms by satellite, and the page showed 15 ms.

**Cause.** The page estimated the delay from the quickest path that the class was permitted to use.

**Fix.** The receiver measures the delay of the packets that it delivers. [status-evidence.md](../status-evidence.md) has the design and the figures.

**Tests.** `ReceivedDelayTest`, `DashboardTest`.
