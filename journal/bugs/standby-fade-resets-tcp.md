# A fade of 1 s moved TCP connections to the standby post

**Found by.** An independent tester (a model).

**How it showed.** A node sent commands and had a TCP connection to the posts' shared address. Half a second into a fade, `default` traffic moved to
the standby, which reset the connection.

**Cause.** When one class moved, every other class followed it with the command class's failover delay of 300 ms.

**Fix.** A class follows only when a packet of its own would move it. Each packet to a peer that is impaired, or that other classes do not use, assesses those classes
too, so an idle class still leaves a post that has failed for its whole delay.

Exempting only the active classes is not enough: an idle TCP connection is reset in the same way.

A reviewer (a model) found that a loss of carrier still moved an idle class, because a link that is down got no failover delay. Every class but commands and
voice now gets it (`StandbyTest.ACarrierLossMovesDefaultTrafficOnlyAfterItsFailoverDelay`). Positions to a post whose link is down are lost for those 3 s.

**Cost.** After a fade of 0.3 to 3 s, commands and `default` traffic stay with different posts. Each packet to that prefix then assesses the classes of the other post.

**Test.** `StandbyTest.AFadeThatMovesCommandsMovesNoClassWithALongerFailoverDelay` and `AnOutageOfBothPostsMovesNoIdleClassWithALongerFailoverDelay`; the case
`network-standby-fade-resets-tcp`.

## A rename, and a new private key (MISS54, WRONG73)

**Found by** a reviewer (a model).

**MISS54** was a regression of the fix above. A renamed peer got each class's failover delay to connect again, so up to 0.5 s of
commands waited for a handshake while the other post worked. Commands and voice now get no delay; the other classes keep theirs,
so TCP stays. Keeping the connection through a rename would lose nothing even with one post, but the store and the file channel
tie their sessions to the peer's identifier, so that was not attempted. The cost is that flowing commands change posts. The first version also moved them to a
post that had only a satellite, as a reviewer (a model) showed; `ARenameMovesNoCommandToASlowStandby` tests that.

**WRONG73.** A new private key removed every peer, and with them the route table, before the choices were read. They are now read
at the start of a reload and restored at its end.

**Tests.** `StandbyTest.ARenameOfThePostInUseLosesNoCommandOrVoicePacket` and `StaysWithTheStandbyAfterAReloadWithANewPrivateKey`.
`StaysWithTheStandbyThatAReloadRenames` had allowed the loss of 5 commands in 50. It now allows none, and starts with `default` traffic.
