# A second run of `kestrel send` does not mark the files of the first

**Found by** a review of [the marks of repeated files](repeated-file-loses-mark.md) (by a model). It is open, and no fix was built.

If the command runs again after its peer has lost its disk, or after the role has changed its post, the files of the first run arrive as new ones.

**Cause.** The command stores nothing, and the only record of the first run was in the lost ledger.

| Option | Result |
| --- | --- |
| The sender's daemon records the id of every confirmed file | It is exact, but it needs a second ledger, with its own limits and its own loss. |
| The daemon records when the peer's inbox id changed, and older files are marked | Every reboot of the peer changes that id, so nearly every old file would have the mark. |

**Test.** The case `send-second-run-repeats-unmarked` shows it.
