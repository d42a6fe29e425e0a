# Unread and expired messages of a removed peer raised no alert

**Found by** an independent tester (a model). The sender had been told `delivered`, and no reader of the configured peers got them.

**Cause.** The alert counted only `stored` messages.

**Fix.** It counts expired ones too, and unread ones have an alert with their own remedy.

**Test.** `UnconfiguredPeerAlertTest`.

**Case.** `operator-unconfigured-peer-inbox-has-no-alert`.
