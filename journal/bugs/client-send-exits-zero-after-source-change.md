# `kestrel send` exited with 0 although a confirmed source had grown

**Found by** an independent tester (a model). A writer appended to a file 8 s before the command ended, after that file's confirmation.

**Cause.** A source was compared only at its own confirmation.

**Fix.** Before it ends, the command compares the size and modification time of each confirmed source. That costs one more walk of the tree.

**Tests.** `SendToPeerTest.FailsIfAConfirmedSourceChanges`; the case `client-send-exits-zero-after-source-change`.
