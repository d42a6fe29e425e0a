# A kept link held space that no inbox could get (HANG98)

**Found by** an independent tester (a model). A recording was hard-linked into the outbox, and its first name was deleted after the delivery. `kept_bytes` stayed 0, and a file from the peer waited for that space.

**Cause.** Whether a kept file takes space was decided once, when it was kept. The eviction then concluded that deleting every kept file would not make room, and deleted none. The wait lasted until the kept file expired, and
without end if its own peer was away.

**Fix.** The link counts are read again once a minute, and before each eviction for an inbox. A file whose links are all kept files counts with its share of the size. An inotify watch cannot replace that: the deletion of a link is
reported only to that link's directory and to a watch on the file itself, which would take one watch for each file.

**Cost.** One `stat` a minute for each kept file that had another link. It was not measured.

**Tests.** `KeptFilesTest.CountsTheSpaceOfALinkOnceItIsTheLast` and `GivesTheSpaceOfALastLinkToAnInbox`; the case `files-kept-link-blocks-inbox`.
