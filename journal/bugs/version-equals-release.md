# The programs reported the version of a release that they cannot connect to

**Found by.** An independent tester (a model), as a lead.

**How it showed.** `--version`, the status, the metrics and the package's name said 0.1.0, although the wire protocol and the store format had changed. An operator could not tell
which nodes were upgraded.

**Cause.** The version was not raised after the release.

**Fix.** It is 0.2.0.

**Test.** `system.VersionTest` fails while the version is that of an earlier section of `CHANGELOG.md`.
