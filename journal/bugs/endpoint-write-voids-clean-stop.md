# New files in the state directory voided the record of a clean stop (WRONG126, WRONG128)

**Found by** an independent tester (a model). After a clean reboot with its peer away, an inbox answered `Kestrel-Inbox-Closed` as after a power loss.

**Cause.** [The stop record](store-inbox-closed-after-reboot.md) includes the change time of the state directory, and two new writers changed it between the store's stop and its next opening.

| Bug | Writer | When | Fix |
| --- | --- | --- | --- |
| WRONG126 | `endpoints` | A write was pending at the stop, as it is for 0.5 s after a peer's endpoint has changed. | It is written before the store stops. |
| WRONG128 | `events.jsonl` | The first start after an upgrade from ba2e32f created it before the store had opened. | The log starts after the store. |

**What can still void the record.** The event log can be rotated by the event of the stop itself, if that event takes the file past its limit. It can also be created first if the store takes longer to open than the daemon
waits for it. Neither was reproduced. The inbox then waits for its peer, and says so.

**Tests.** The cases `store-endpoint-write-voids-clean-stop` and `store-event-log-voids-clean-stop`. The first depends on timing, so on a slow machine it can pass without the fix.
