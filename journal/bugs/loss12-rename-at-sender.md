# A rename stranded the backlog

**Found by.** An independent tester (a model).

**How it showed.** After a peer was renamed, none of its 10 messages was sent.

**Cause.** Rows were kept by name.

**Fix.** Rows have a fixed storage name, which a table binds to the public key and then to the name.

**Attempts and cost.** Binding by key alone gave a name's messages to nobody when a spare node took that name, as a reviewer
showed. Letting the record with more use win was worse: a tie dropped a live node's record, and the cleared key made the next
renamed peer look removed, so one node received another's messages. Now the key wins unless its record has never been used.
A used node that replaces another leaves that one's messages under `NAME~1`. A rename reopens the store. A rename at the first start after the upgrade, or
together with a new key, cannot be followed.

**Test.** `BulkStreamRecordTest.BacklogAndKeysFollowARenameAtTheSender`,
`SpareThatTakesAnotherNodesNameGetsItsMessages`, `NodeWithMessagesKeepsThemWhenItTakesARemovedPeersName`; the cases
`operator-rename-at-sender`, `store-spare-key-strands-messages`, `store-renumbering-misdelivers` and `store-rename-to-retired-name-*`.
