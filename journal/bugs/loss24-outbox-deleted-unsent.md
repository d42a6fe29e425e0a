# An outbox file was deleted without arriving

**Found by** an independent tester (a model): contents A were replaced by B before their confirmation, and when A was put in the outbox again with `cp -p`, it was deleted unsent.

**Cause.** [The fix for hard links](wrong23-hard-link-duplicates.md) took the change time out of the id, so only a release made an equal file new, and a replaced file was never released.

**Fix.** The id has the birth time, and an arrival from an outbox deletes the unreleased entries of its name.

**Test.** `PeerOutboxTest.SendsAFileAgainThatAnotherHasReplacedBeforeItsConfirmation`.
