# TAK alerts to a multicast group were lost

**Found by** an independent tester (a model), in four ways. By unicast every alert arrived.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A fade of 0.3 s on a mesh, or 0.6 s on LTE | A broadcast's repeats end after 250 ms, and a copy after `deadline_ms`. | Every member also gets an acknowledged copy, which is resent until `max_deadline_ms`. |
| The mesh fails unnoticed beside a working LTE link | Broadcast or unicast was chosen once. | The same copy. |
| A gateway repeats tracks to a thin link | Repeated packets shared one flow, with no priority. | A repeated alert has its own flow, which is served first. |
| A burst of over 128 tracks | The repeats of sent packets held the broadcaster's entries. | They give way to a new packet, a class has 512 entries, and an alert leaves first. |

A member used to discard an alert that a later one had overtaken, which a resend after a fade always is. It now delivers each once, in any order.

**Cost.** Each alert or chat message takes one unicast packet for each member, also where broadcasts work.

**Tests.** `GroupAlertTest`.
