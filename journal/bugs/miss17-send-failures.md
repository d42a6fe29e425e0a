# One bad argument stopped `kestrel send`, its timeout was late, and failures were not logged

**Found by** an independent tester (a model).

**The argument.** A check before the transfer failed the whole command. A missing path is now one failed file. Test:
`TreeWalkerTest.ReportsAMissingArgumentAndContinues`.

**The timeout.** The tester's stalled store no longer delays a command, but a stalled source or a paused daemon did. A
blocked read cannot be interrupted, so a thread ends the process 1 s after the timeout. Test:
`test_timeout_ends_a_blocked_command` in `system.SendCommandTest`.

**The log** had only the first problem of a scan. It now has each entry, once for each reason. Test:
`PeerOutboxTest.LogsEachFailureOnce`.
