# Files below the mount point passed for the disk's

**Found by** an independent tester (a model). After one late mount, a boot without the disk obeyed a revoked pilot, and
sent a LAN's packets in plaintext.

**Cause.** The first run had left its files in the directory that the disk then covered.

**Fix.** It removes them once the disk has their content ([state-files.md](../state-files.md)).

**Test.** `StateFileTest.RemovesItsFileBelowALateMountAndNeverThatOfTheDisk` and
`TunRoutesTest.ABootWithoutTheDiskRoutesTheCachedPrefixes`.
