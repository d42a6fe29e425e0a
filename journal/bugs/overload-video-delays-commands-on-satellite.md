# Video delayed commands on a satellite by 100 ms

**Found by** an independent tester (a model). With only the satellite (2 Mbit/s, 300 ms) and 4 Mbit/s of video, commands had a median age of
400 to 430 ms, against 301 ms without video.

**Cause.** Commands lowered a path's queue limit only within their normal deadline. On a satellite the limit was three times video's 25 ms.
The queue also never emptied, so the base delay absorbed it: slowly by the allowance for drift, and in steps when a level queue passed for a longer route.
The model then put a whole new queue on top.

**Fix.** While commands have only slow paths, video and elastic traffic beside it keep to 25 ms there. After a second without an empty queue, they wait
until the path has been idle for 25 ms, so that the base delay is measured again. The limits of commands, voice and positions are unchanged.

**Attempts.** The lower limit alone gave 340 ms at first, and 393 ms after 200 s. Half of that limit lost up to a fifth of the video at 10% loss with 15 ms of jitter.

**Result.** In virtual time the median is 325 ms, also over 200 s. With real daemons it is 327 ms, against 419.

**Cost.** Video that fills the link delivers 2% less (1,832 against 1,869 kbit/s). In the simulator, on 8 seeds each, the share of decodable frames changed as follows:

| Video, loss, jitter | Before | After | Median command, before and after |
| --- | --- | --- | --- |
| 1,800 kbit/s, 0, 0 | 0.79 | 0.88 | 373, 325 ms |
| 1,500 kbit/s, 2%, 10 ms | 0.90 | 0.77 | 366, 329 ms |
| 1,000 kbit/s, 10%, 5 ms | 0.86 | 0.85 | 360, 326 ms |
| 600 kbit/s, 30%, 5 ms | 0.76 | 0.71 | 358, 327 ms |

**Limit.** Four drones whose video overloads one shared satellite cell still give commands a 99th percentile of 462 ms (465 before).

**Test.** `SatelliteVideoTest`.
