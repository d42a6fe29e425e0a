# A read error on the sender repeated a kept file, or cost its copy (WRONG131)

**Found by** the audit of real daemons, with read errors and wipes.

**Cause.** The outbox took every failure for a property of the file. A kept file whose last comparison failed with `EIO` after its offer had arrived returned to the outbox, where it was a new file, and arrived again. A staged file whose
verification failed once was deleted without being kept.

**Fix.** An error that says nothing about the file changes nothing. The offer keeps the file and tries it again, and the status names it meanwhile. The staged file stays until the next retry.

**Tests.** The two `RepeatSenderTest.ReadError*`.
