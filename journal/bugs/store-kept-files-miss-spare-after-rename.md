# After a rename, kept files reached neither the spare nor a redirect

**Found by** an independent tester (a model). engine-8 became engine-18 and was destroyed with a file unread. Its spare got the unread message, and
not the file.

**Cause.** A segment's header keeps the first name and key of its peer. With that fixed the case still failed, because its rename came within a second
of the confirmation, and left the file staged in the old directory.

**Fix.** An extended attribute of the segment has its last owner. The staged files of a renamed peer become kept files, about which that peer is asked
again. Without extended attributes, the last owner is known only until a restart.

**Tests.** `FileRedirectTest.KeptFileFollowsARenameAndThenASpareThroughRestarts` and `StagedFileFollowsARenameAndDoesNotRepeat`; the case
`store-kept-files-miss-spare-after-rename`.
