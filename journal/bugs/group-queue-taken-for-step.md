# A queue of broadcasts passed for a step of the delay (part of WRONG59)

**Found** by `ChangingLinkTest`: two of five late runs among 4,000 fresh seeds, with ages of up to 1.2 s.

**Cause.** A step is verified without a probe if a silence precedes it. An idle path is always silent, so a queue that the sender's
group frames had built between two of its pings counted as a step.

**Fix.** The sender's group frames count: all of its frames must have paused for half of the jump.

**Tests.** `VerifiedDelayTest.TakesNoQueueOfTheSendersGroupFramesForAStep`, and seeds 5001253 and 5001996.
