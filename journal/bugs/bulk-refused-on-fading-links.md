# Posts are refused while fading links are idle (MISS83)

**Open.** On seed 10 of `pair-smoke-fades`, bulk gets 9.3 Mbit/s against a bound of 28, and 215 posts are refused. Nothing confirmed is lost.
The fix of MISS77, which lets a fast channel be measured while posts wait, did not change it (211 refusals before).

The cause is not known. An untested guess is that one low sample of the rate limits the backlog so much that no later sample of a full second can form.
