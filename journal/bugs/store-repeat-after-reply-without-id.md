# A repeat had no mark after the reply of a store without an id (WRONG129)

**Found by.** The random bulk test, at seed 401,171. It has not been shown on real daemons.

**How it showed.** Both nodes had lost their disks several times, and an acknowledged message arrived again without `Kestrel-Possible-Repeat`.

**Cause.** A wiped sender that could not commit answered without a store id, and said that it had sent nothing. Its next disk was a backup. The receiver took that store's id for the first, and not for a change,
so it kept the earlier answer.

**Fix.** The answer of a store without an id opens the inbox, and rules out no repeat.

**Wrong guesses.** A message that overtakes the reply, and a reply from memory, which has no Start frame. A change for each left the seed failing, and was undone. Neither has been shown to cause a fault.

**Test.** `BulkRandomFaultTest.RepeatIsMarkedAfterTheReplyOfAStoreWithoutAnId`.
