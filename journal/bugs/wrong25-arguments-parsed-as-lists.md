# `kestrel send '[draft]'` sent `draft`, and a purge of the stream `++` deleted every stream

**Found by** two independent testers (models).

**Cause.** CLI11 splits a value in brackets for every option that takes several, and takes `++` for the end of a
subcommand. Reading its source showed a third case: once the required arguments are there, `--` returns to the parent's
options, so `send a -- --json` skipped the file `--json`.

**Fix.** `allow_extra_args(false)` stops the splitting, but also limits a positional to one value, and no setting
disables `++`. `parse_arguments` marks such arguments with a null character and removes it in a transform on every
option of every command. Test: `ArgumentParserTest`.
