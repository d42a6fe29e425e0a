# A message that a post has passed arrives after later ones

**Found by** the author of [the fix for a post's skips](record-role-delivered-message-expires.md) (a model), as what that fix leaves. It is open.

A post gets message 1 after its lifetime and skips it, and commits message 2 in time. Another post has stored both, and dies. The first post then gets message 1 under a
new sequence number, marked as a possible repeat. Its reader has seen message 2, with an expired count of 1. Version 0.3.0 reported message 1 as expired instead.

**Why it stays.** When the post skips message 1, it cannot know whether another post has stored it, and its reader can take message 2 at once.

| Option | Result |
| --- | --- |
| Hold message 2 until the sender confirms the skip | Not built. If the sender is destroyed, a delivered message can never be read. With a timeout, the bug returns after it. |
| Refuse all that follows a skip, until the sender confirms it | Not built. On an overloaded link, each late message would discard a whole window, and make the next ones late. |
| Report message 1 as expired | As in 0.3.0. A message that read `delivered` then needs a manual retry, which gives the same order. |

**Tests.** The case `store-passed-message-arrives-late` shows it. `BulkRoleTest.PostThatHasPassedADeliveredMessageStillGetsIt` shows that nothing is lost.
