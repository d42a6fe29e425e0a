# Packets for a certified peer's LAN left in plaintext at each start

**Found by** an independent tester (a model). 8 to 46 did at a restart, and all of them at boot.

**Cause.** The routes and the filter were rebuilt from the configuration alone.

**Fix.** They include the stored certificates, also if the disk is late ([state-files.md](../state-files.md)). A stalled
disk delays the start by up to 500 ms for each file.

**Test.** `TunRoutesTest.RoutesTheStoredCertificatesAndKeepsTheirRoutesWhileTheDiskIsMissing` and
`ABootWithoutTheDiskRoutesTheCachedPrefixes`.
