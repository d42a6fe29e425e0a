# Node summaries

## The problem

An independent tester (a model) asked a post why a drone had lost its video. The post knew that frames had stopped, but only the drone knew whether its camera, its
modem or the mesh was the cause, and the remedy was to log in there. Of a vehicle's other links, and of a pilot's commands, the post knew nothing.
[Earlier summaries](fleet-state.md#summaries) were removed with the roster.

## The design

The fleet's thread builds a summary from each sample of the status, and tells the engine how much it differs from the last one that had a change. The engine keeps only the
newest for each recipient, and decides when to send it. So a waiting message is never stale, and nothing queues during an outage.

| Question | Choice | What lost, by analysis |
| --- | --- | --- |
| Who gets one | Each peer with the role `post`. A receiver of video gets its own streams. | A subscription needs two more messages for each connection, and lets any peer ask for the names of the others. |
| Class | Position, which delays no command or voice, passes the link's scheduler and budget, and takes a radio when nothing else is left | The default class needed a special case for full radios before. The bulk store would write each one to two disks. |
| When | On a change, until it is acknowledged, and on each connection | A periodic one makes an idle post's traffic grow with the fleet. |
| Many nodes at once | The acknowledgement has the number of reporters, and each waits a random part of 25 ms times that | Polling at the post's pace delays the one drone that matters behind 999 vehicles. A sent stream's state is exempt from the wait, because few nodes send video. |
| Content | Codes, whose text and remedy are the post's | Sending the alerts' text takes several times the bytes, and most of a node's alerts are about its own idle peers. |
| The link of commands | Measured where they arrive | The sender knows only which links it may use, and a post is often not the sender. |

The post's own count of frames still decides whether a stream has stopped. The summary adds the cause to that alert, so one line of the log answers the question.

A peer controls its summary. Its names must be valid names, and it raises at most one alert of each kind, whose key has none of its text, so it cannot fill the event log.

## An outage that the post could not hear of

The reason matters most when the drone has no path to the post. Each link and stream therefore also carries its last outage, with a number, and the post logs one that it did not see.

The first rule took an outage as seen if any summary had shown it. But the first summary after an outage can show only its last second, as "being shed", which hid 13 s without video
in a unit test. An outage now counts as seen only at its worst state.
