# One HTTP request aborted the daemon

**Found by.** An independent tester (a model).

**How it showed.** A trailer field of 70,000 bytes ended the process, also on the dashboard's port.

**Cause.** Beast throws for a field above 65,535 bytes, and no thread of the API caught any exception.

**Fix.** Each connection runs its handlers under a guard that answers 500 or closes it. Workers turn an exception into 500, and
the server's loop logs one from any other task and continues. An oversized trailer gets 431.

**Attempts and cost.** The case already passed after an unrelated change that reads bodies in small parts, so it looked fixed. A
handler that throws still ended the process. A catch around the loop alone was not enough either: the connection stays alive
through its wait for an error, so the client would hang.

**Test.** `RequestGuardTest.ExceptionEndsOnlyItsRequest` and `SurvivesTrailerOfAnySize`; the case `guard-trailer-crash`.
