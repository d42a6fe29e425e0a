# Some files below the size limit crashed or hung `check` and `fleet`

**Found by.** An independent tester (a model).

**How it showed.** A key with 100,000 dots overflowed the stack. A million unknown keys, or 10,000 mutual nodes, took minutes or
gigabytes.

**Cause.** The TOML parser recurses on each dotted part, every error was formatted, and a fleet's output grows with its pairs.

**Fix.** A scan refuses deep keys and too many values before parsing, and errors stop at 1,000. A fleet has limits on nodes, pairs
and patterns, and each pattern is matched once.

**Attempts and cost.** Removing the roster brought the fleet's half back, because the node limit had been part of it.

**Test.** `ConfigTest.RefusesStructuresThatWouldExhaustTheParser`, `FleetCommandTest.RefusesFleetBeyondItsLimits`; the case
`scale-large-configurations`.
