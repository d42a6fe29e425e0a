# A queue that two paths shared passed for a private one (part of WRONG38)

**Found** by `ChangingLinkTest`: two of five late runs among 4,000 fresh seeds, with ages of up to 2 s.

**Cause.** A path states only its own busy time if a later frame of another path met no queue. That also holds when jitter hides
the start of a shared queue, and when a probe has drained one that then refills. The other path's frames then made idle gaps.

**Fix.** The other paths' undelayed frames must span the delayed one: from before it until 36 ms and the jitter after it.

**A wrong guess.** Counting the whole link for 3 s after a probe had drained it changed neither seed. The probe had ended by its timer.

**Tests.** Seeds 5000460 and 5000743 in `PastFailures/ChangingLinkTest`.
