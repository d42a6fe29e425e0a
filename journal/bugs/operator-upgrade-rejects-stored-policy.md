# An unreleased fix made every certificate and policy of 0.3.0 unreadable

**Found by** an independent tester (a model). No daemon with such a certificate started.

**Cause.** The fix changed the key id, and added fields to the policy. No test held a released document.

**Fix.** Both have their released form again, and new fields are extensions.

**Test.** `ReleasedAuthorityTest.*`.
