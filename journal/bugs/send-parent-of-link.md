# `kestrel send link/..` gave the files a wrong directory name

**Found** in a review of the code, and by an independent tester (both models).

**Cause.** The name came from the argument's text, in which `..` cancels the link. The kernel resolves it to the parent of the link's target.

**Fix.** An argument that ends in `..` takes its name from the resolved path. Any other keeps its last component, also if that is a link.

**Test.** `ArgumentNameTest`.

**Case.** `files-send-parent-of-link-wrong-name`.
