# Slow uploads and unread streams blocked other clients

**Found by.** An independent tester (a model).

**How it showed.** Two slow uploads blocked every post, 1,024 unread streams blocked files, and a chunked upload was cut after
10 s.

**Cause.** Bodies reserved shared memory in advance, files used the store's streams, and only a body's whole time was limited.

**Fix.** The API no longer holds that memory for a slow body and times out only without progress. Files have their own channel.

**Attempts and cost.** None measured.

**Test.** The cases `scale-slow-uploads`, `scale-unread-streams`, `data-chunked-upload`.
