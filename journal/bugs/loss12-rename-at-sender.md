# A rename stranded the backlog

**Found by.** An independent tester (a model).

**How it showed.** After a peer was renamed, none of its 10 messages was sent.

**Cause.** Rows were kept by name.

**Fix.** Rows have a fixed storage name, which a table binds to the public key and then to the name.

**Attempts and cost.** Binding by key alone gave a name's messages to nobody when a spare node took that name, as a reviewer
showed; the record that holds messages now wins. A rename reopens the store. A rename at the first start after the upgrade, or
together with a new key, cannot be followed.

**Test.** `BulkStreamRecordTest.BacklogAndKeysFollowARenameAtTheSender`,
`NodeThatTakesAnotherOnesNameGetsTheMessagesOfWhicheverHasAny`; the cases `operator-rename-at-sender`,
`store-spare-key-strands-messages`.
