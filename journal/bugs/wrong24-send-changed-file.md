# `kestrel send` exited with 0 for a file that had changed or was torn

**Found by** an independent tester (a model).

**Cause.** The file was not examined after its last byte was read. A write to a dirty page of a mapping sets no
timestamp at all.

**Fix.** After the confirmation the sender hashes the whole file again, and compares that with the receiver's hash. It
also does so before the last bytes if the file has a writer, may have one, or has a new change time, so that a mixture
is not published. Skipping the second read when the timestamps are equal was rejected: that is the assumption which
failed.

**Cost.** Each file is read and hashed twice, or three times. During that read a command prints no progress, and the
outbox serves no other peer. Tests: `SourceChangeTest.ReportsAChangeAtAnyTimeBeforeTheConfirmation` and
`PublishesNoMixtureOfAMappedFile`.

Six transfers of 200 MB on an unshaped link and a busy machine took 0.8 to 2.2 s before the fix, and 1.0 to 2.0 s after it,
so the noise hides the cost for a cached file. A slow disk was not measured.
