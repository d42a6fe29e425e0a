# Without a post, an idle node keeps a name's former key after a swap

**Open. Found by** the author of [the fix for fleets with a post](operator-idle-sender-misses-renumbering.md) (a model).

**How it shows.** A minute after two nodes have swapped names, a third that is connected to neither still has the former
key under one name. By that earlier case, a message for the name then goes to its former holder. The same should hold,
by the code, beside a post that has restarted since the swap.

**Cause.** Only a post passes a change of name on, and it keeps the changes in memory.

**Not attempted.** Every node could pass a change to its neighbors, and the post could store them. A sender that is cut
off from all informed nodes cannot know of the swap.

**Test.** The case `swap-without-post-keeps-former-key` shows the outdated pair in the engine, not the misdelivery.
