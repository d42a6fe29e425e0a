# A reader of 3 kB/s or less was cut off

**Found by** an independent tester (a model). A client that copied a 400 kB message to a serial port got 219 kB of it.

**Cause.** The server saw progress in `TIOCOUTQ`, which falls only when a whole socket buffer of about 36 kB has been read.

**Fix.** A response is written 4 KiB at a time, so 410 bytes/s are visible. A slower reader is still taken for a stalled one, and the manual states that limit.

**Cost.** A 4 MiB message takes about 1,000 writes. **Test.** `SlowClientTest.ADownloadOfLessThanOneSocketBufferInEachTimeoutContinues`.

**A regression.** A reviewer (a model) found that the small writes waited 48 ms for a delayed ACK on the dashboard's TCP port. Connections now set
`TCP_NODELAY`. Only the case `operator-dashboard-responses-wait-for-delayed-ack` shows it, since it is a matter of timing.
