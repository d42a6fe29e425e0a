# A configured path silently named another directory

**Found by** an independent tester (a model), in two ways.

- With `outbox_directory = "/srv/outbox "`, the daemon watched a second directory, and `kestrel wait --bulk` exited 0 with a file unsent.
- With a linked configuration directory and `state_directory = "../state"`, one file gave two stores, depending on the path by which it was passed.
  0 of 5 confirmed messages arrived.

**Cause.** `TomlValue::get_path` accepted any text, and removed `..` as text, where the kernel follows the link first.

**Fix.** Both are errors that name the cause. The second is an error only if the two meanings differ.

**Rejected.** Trimming the text, or resolving `..` as the kernel does, would move the store of a node that has run with such a path, and
strand its messages at the upgrade. A peer's name with a trailing blank stays valid: the API and the outbox already name the mismatch.

**Cost.** Such a file must be corrected before the upgrade. **Test.** `PathValueTest`.

**A regression.** `kestrel fleet` judged a node's `..` by the links of the generating host, as a reviewer (a model) showed. A generated
file is now exempt, and the node checks it. Test: `FleetCommandTest.ANodesPathIsNotResolvedOnTheGeneratingHost`.
