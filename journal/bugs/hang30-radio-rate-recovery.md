# A radio stayed slow for a minute after a dip

**Found by** an independent tester (a model). After 6 s at 10 kbit/s, up to half of the commands expired for 70 s on an idle radio.

**Cause.** A confirmed rate is kept for 60 s, because each probe above a radio's rate delays commands.

**Fix.** No probe is needed: a frame takes longer on a slow radio. When the delay is again as short as it was at a higher rate, the pacer returns to that rate. This at first counted three times for each dip, since a shorter route or a new clock could look the same. Counting once let an outlier during the dip use up the evidence, in 22 of 150 seeds (now 0); requiring two consecutive samples did not help (19 of 150).

**That fix was incomplete.** With real daemons on a busy host, the original case still failed in 6 of 13 runs, which no simulation showed. A trace had three false recoveries within the dip. The third erased the
earlier rate for good, and the low one was then confirmed for 60 s. After the third, each further recovery now waits twice as long as the last, from 0.5 s, and the earlier rate is forgotten only
once that wait exceeds 60 s. The case then passed 12 of 12 runs. But a radio that is slow from the start seems to carry a high rate until its queue is reported, and retrying
that cost 0.85 points of commands in `slow-radio`. Only a rate that was sustained for 1 s is retried. The cost is up to seven more overshoots, in the first minute of a lasting fall.

**Left.** A multipoint radio, and one that never carried a higher rate, still find more capacity only by probing after 60 s.

**Test.** `RadioRateControllerTest.FalseRecoveriesDuringADipDoNotHideItsEnd`, and the scenario `serial-rate-dip` (49% to 100%). Dips to 6, 10 and 20 kbit/s of 1 and 6 s, at 0 and 10% loss, all gave 99.9% or more.
