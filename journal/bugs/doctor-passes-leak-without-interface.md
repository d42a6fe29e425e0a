# `doctor` said that overlay traffic is dropped although the tunnel's interface was missing

**Found** in a review of the code, and by an independent tester (both models).

**Cause.** The `leaks` check read only a sysctl, and took a missing one for 0.

**Fix.** It fails if the interface is missing or down.

**Test.** `DaemonCommandTest.DoctorFindsDisabledForwardingAndIgnoredRoutes`.

**Case.** `operator-doctor-passes-leak-without-interface`.
