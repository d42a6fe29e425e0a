# Slow or refused replies stalled a transfer

**Found by** an independent tester (a model).

The sender abandoned its requests after 10 s and ignored the late replies, and the receiver's store could refuse a
reply. Replies now go first on a reliable channel outside the store, and only the loss of that channel abandons a
request. Tests: `SenderTest.ReportsAnOutageAndASilentPeer`, and the cases `files-slow-replies` and
`files-replies-refused`.
