# Flows stop for seconds in the audit of a large fleet

**Open. Found by** [the audit](../audit.md). Its run of 30 minutes on 0.3.0 had 11,612 blackouts, and 1,818 `P4.suppressed` after restarts.

A short audit of a development build of 0.4.0 had 579 and 46, so the counts are not comparable. The examples in its report lasted 1 to 9 s. Most
followed a restart or a link's fault, but a guest's positions also stopped for 3.5 to 7 s with no fault nearby. They were not traced, so it is not
known how many belong to the listed bugs of a full mesh. No short case shows them.
