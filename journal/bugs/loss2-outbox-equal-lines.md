# Equal lines that were appended to one outbox file were discarded

**Found by** an independent tester (a model).

The receiver added no copy of a file whose name and contents it had, while the sender deleted each one. A record now
says that its source will be deleted, and such a file always adds one. Tests: `ReceiverTest.AddsAFileForEachMovedFile`,
and `test_equal_lines_that_are_appended_all_arrive` in `system.OutboxTest`.
