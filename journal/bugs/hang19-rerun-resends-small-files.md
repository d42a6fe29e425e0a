# Each rerun of `kestrel send` sent every small file again

**Found by** an independent tester (a model).

**Cause.** A file of at most 4,096 bytes was sent without a query, to save a round trip, so runs with `--timeout`
repeated the same files.

**Fix.** Every file is queried. Querying only after the first duplicate was rejected: each run would still repeat its
first window, which takes a minute on the serial radio. Cost: one round trip and about 40 bytes for a small file. Test:
`SourceChangeTest.SendsNoSmallFileAgainInARerun`.

**A changed test.** `SenderTest.BatchesSmallFiles` allowed 5 requests for 2,000 files, and they now take 6. No sender
can ask before it sends and keep that total without delaying small files until a request is full. The test keeps the
limit of 5 for requests that carry data, and allows 6 in all.
