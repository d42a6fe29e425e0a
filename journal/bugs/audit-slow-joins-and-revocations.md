# Joins and revocations take over 5 s in the audit of a large fleet

**Open. Found by** [the audit](../audit.md). Its run of 30 minutes on 0.3.0 had 1,214 slow revocations and 1,261 slow joins.

[One cause](revocation-slow-without-post.md) is fixed. A short audit of a development build of 0.4.0 still had 18 and 23, and no ignored
revocation. They were not traced, and no short case shows them.
