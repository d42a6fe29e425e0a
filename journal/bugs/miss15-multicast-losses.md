# Multicast lost first packets, large packets and the newest position

**Found by** two independent testers (models).

| Symptom | Cause | Fix | Test in `GroupDeliveryTest` |
| --- | --- | --- | --- |
| 23 of 120 chat messages lost at 20% loss | A stream started at the first packet heard, so the repeats of earlier ones were discarded | A young stream starts at 0 | `RepairsTheFirstPacketsOfAStream` |
| No packet above the path MTU arrived | Group frames used the interface's MTU, and nothing acknowledges them | They follow each member's path MTU, and a size above 1,200 bytes is probed | `AdaptsToAPathMtuWithoutUnicastTraffic` |
| Of a burst of 30 reports, the 8 oldest arrived | A member discards an overtaken packet, so group positions were ordered, and ordered packets were not replaced | A report removes the queued one and takes the tail | `TheNewestPositionOfABurstArrives` |

The tail of a burst on a capped link had already stopped being lost when broadcasts were paced.

**Cost.** A member that joins within a stream's first 128 packets holds its first packet until just before the deadline. Large group frames add one probe
a second. They are lost until the probes have found the black hole, which takes a few seconds for each member, and one below 1,200 bytes is found only by larger frames or by unicast traffic.
