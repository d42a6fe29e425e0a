# A spike of the delay pauses video (MISS98)

**Open.** On a lone link whose delay rises by 35 ms once in 6 s, a stream at a tenth of the link's rate decodes 83 to 93% of its frames, and 7% of the commands are missed (simulated, 6 seeds).

**Cause.** The rise makes the commands too old for their deadline, and the receiver discards them until it has confirmed that the delay is the link's. Only frames without a backlog count as evidence, so video pauses for
longer than its own deadline, and loses the rest of its group.

**Attempts** are in [private paths](../private-paths.md#left). Skipping the pause lost 19% of the commands.

**Test.** The case `video-pauses-at-delay-spike`.
