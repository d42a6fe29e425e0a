# A unicast command arrived twice if the receiver dropped the connection just after it

**Found** as a lead of an independent tester (a model), from reading the code, and then shown in the engine's tests.

**Cause.** A sender resends a sparse packet if "unknown session" comes back within a round trip and 20 ms, because no
daemon delivers a packet and restarts that fast. But a rename, a move between shards or a release ends a connection at
once. The sender's own renewal of its certificate also took that path, without any such answer.

**Fix.** A shard sends no such answer for 20 ms after it has ended a connection, and only that answer causes a resend.

**Cost.** A packet that meets an unknown session within those 20 ms is lost instead of resent.

**Test.** `CommandDuplicateTest.AUnicastCommandIsNotResentToAPeerThatHasRenamedItsSender`.
