# A renamed link was charged every byte since the start

**Found** by an independent tester (a model). A reload that renamed a metered link raised its total from 1 kB to 12.6 MB, and the link counted as spent.

**Cause.** The previous sample of a counter was found by the link's name, while the engine keeps a counter through a rename.

**Fix.** The status has the link's id, and the samples are kept by it.

**Test.** `MeteredUsageTest.RenamedLinkIsChargedOnlyItsNewBytes`.
