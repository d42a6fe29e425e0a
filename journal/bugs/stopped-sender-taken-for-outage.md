# Packets were late just after their sender had stopped (part of WRONG10)

**Found** by `RandomFaultTest`: all four failures among 1,000 fresh seeds, with ages of 0.4 to 1.7 s beside a fast link.

**Cause.** An outage needs the sender's report and a silence. The report was from an earlier pause of the receiver, or from an
overload. The silence came from the sender's own pause or death. Its last packets then got the satellite's deadline.

**Fix.** A frame on another path must show that the sender ran for 50 ms into the silence. A real failure's report is such a frame.

**Tests.** `OutageDetectorTest.ASenderThatStopsWithItsPathCausesNoOutage`, and the four seeds in `PastFailures/RandomFaultTest`.
