# A forwarder skipped whole talk spurts after nodes had moved (MISS96)

**Found** in a simulated division, where a listener heard nothing for 6.5 s.

**Cause.** A forwarder left out a talker's packets if its parents and children had said that they heard the talker. That claim outlasted a move by up to a minute.

**Fix.** It leaves nothing out while a parent or child names nodes that it does not hear itself, which shows a mesh of several hops. That sign lasts 3 s. At 20 s, the start of a mesh of one hop showed it too.
`overload-voice-on-thin-mesh` misses its bound on 1 of 20 seeds, both before and after.

**Test.** `GroupForwardingTest.AListenerThatHasJustLeftATalkersRangeGetsItsSpeechFromAForwarder`.
