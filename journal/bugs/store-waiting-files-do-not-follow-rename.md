# Waiting outbox files do not follow a renamed peer

**Found by** an independent tester (a model). It is open, and version 0.3.0 behaves alike. A rename during a transfer stops it, while messages and kept files follow
the key. The file stays in the outbox, an alert names its directory, and `kestrel wait --bulk` does not succeed. Renaming the directory or a redirect sends it.

**Cause.** The outbox sends only from a directory that has a peer's present name.

| Option | Result |
| --- | --- |
| Move the files into the new name's directory, as a redirect does | Not built. The daemon would own that directory, and the operator's `mv OLD NEW` would then move the old one into it. |
| Send from the old directory, by its recorded key | Not built. It is the better fix, but the outbox, the kept files and the status all use the directory's name as the peer's. |

**Test.** The case `store-waiting-files-do-not-follow-rename` shows it.
