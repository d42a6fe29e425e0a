# Long fades cost more commands than they must

**Found by** the developers, in [the envelope](../../docs/promises.md#the-envelope-of-p1).

**How it shows.** With independent fades of 50 ms on three fast links at 30% loss, any scheme misses 0.08% of commands, which would keep P1. Kestrel misses 0.5%.

**Cause.** Not measured. The bound assumes copies without a pause through the whole 80 ms. Kestrel spaces its copies, and its receiver gives up the delay of the way back.

**Open, with no attempt.** The case `long-fades-on-every-link` shows it.
