# A silent link stayed alive in the status of an idle fleet

**Found by** an independent tester (a model). After a cut of mesh and LTE, a post with 52 idle peers showed their paths alive for minutes, and P1 holding.

**Cause.** Each path needed several unanswered probes of its own, and the link's budget gave it one in half a minute.

**Fix.** The probes to all peers of a link count together, and each path shows the age of its last answer. [status-evidence.md](../status-evidence.md) has the design and the figures.

**Tests.** `IdleHubTest.SilentLinkIsDeadForEveryPeerUntilOneAnswers`.
