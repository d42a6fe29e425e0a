# A command flow above 400 kbit/s is policed on idle links

**Open. Found** in a review of the code. A flow of 800 kbit/s on an idle 50 Mbit/s mesh delivers 46%.

**Cause.** The limit is fixed, so that a flood cannot harm other commands.

**Failed attempt.** A limit of an eighth of the best path's estimated bandwidth passed the case. With 10 ms of jitter it still delivered 50%, because commands never probe the bandwidth. It also made another promise worse: beside three floods on a 12 Mbit/s mesh, the worst pair's commands fell from 100% to 99.85%.

**Test.** The case `command-rate-policed`.
