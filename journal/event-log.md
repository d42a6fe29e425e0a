# The event log

## The problem

An independent tester (a model) cut a drone's links for 13 s, and neither daemon logged the video outage. A reload of the dashboard erased a 16 s outage,
because the browser held the only history. An earlier log was removed with the [roster](fleet-state.md), which it depended on.

## Events are the changes of the alerts

| Option | Verdict |
| --- | --- |
| A call at each place in the engine that notices a fault | Not built. It would be a second definition of each problem, and a lost peer would log once for each path. |
| Compare the alerts whenever a client asks for the status | Not built. Nothing would be logged while nobody looks. |
| Compare them at each sample of the fleet's thread (chosen) | The data plane does no more work, and a new alert is logged without further code. |

The alerts were grouped text, such as "P1 cannot hold; the worst is drone-9: about 2.49%...", which changes at each sample. They are now a flat list of problems, each with a key that
omits its figures. The status groups that list, and `AlertHistory` compares it.

- A fault is detected seconds after it begins. Lost contact and stopped video are dated from their last frame, so the list is sorted when it is read.
- An end is logged after 5 s without the problem. A 30% loss makes P1 alternate, and each alternation would be two events.
- The end first quoted the last message. A peer that restarts can read "one-way" for one sample, so it now quotes the message that lasted longest.
- Durations use the monotonic clock. Eviction follows the order of addition, so a clock that is set back cannot evict the new events.

## Storage

| Option | Verdict |
| --- | --- |
| A table in the bulk store | Not built. The store's failures are among the events. |
| The system journal | Not built. Small hosts keep it in memory, and the dashboard cannot read it. |
| Lines of JSON, with a copy in memory (chosen) | A damaged line costs only itself, and no reader waits for the disk. |

One rule covers a first start, a late mount, a deleted file and a failed write: whenever the path no longer leads to the open file, the writer reads the file
and appends the lines that it lacks. Rewriting it from memory would have erased the history on a disk that is mounted after the start.

The store frees a reserve on a full disk in order to record acknowledgements. The log would take that space, so it stops writing well before.

A failure to write is reported with the events and is no alert: the store already raises one for the same disk.

## Not done

The post logs what it sees. The sender's reason for shedding is in the sender's log only.
A stalled disk is covered by the design, as only the writer's thread touches it, but by no test.

## The dashboard's faults

The same tester found these. `tests/system/test_dashboard.py` covers each in Chromium, through Selenium, because a dump of the document cannot press a key or measure a box.

| Fault | Cause | Fix |
| --- | --- | --- |
| A silent cut changed only two cells | No alert covered a dead path of a connected peer | An alert names the dead links and those that carry commands |
| "Problems only" hid a peer that an alert named | The grid had its own list of problems | It reads the alerts |
| A hung daemon read "Live" for 5 s | Only the request's timeout changed the label | A timer runs beside the request |
| Twelve names read the same | A fixed column cut their ends | The column follows the longest name, and wraps |
| A new alert moved the keyboard's focus | Elements are reused by position | The focus returns to the link with the same target |
| A panel opened at its bottom on a phone | It scrolled to its nearest edge | It scrolls to its top, below the sticky header |
| The lab's report drew a cut of 1.5 s as 3 s | It joined the means of whole seconds | It draws the samples, 250 ms apart, as steps |
