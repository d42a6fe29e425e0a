# An all-zero public key was accepted, and `genkey` did not warn

**Found by.** An independent tester (a model), by reading.

**How it showed.** `kestrel check` passed a placeholder of zeros. `kestrel genkey > key` with the usual umask wrote a
world-readable key in silence.

**Cause.** Only the key's encoding was checked, and `genkey` never looked at its output.

**Fix.** A low-order point is an error. `genkey` warns if its output is a world-readable file.

**Test.** `ConfigTest.ReportsLineKeyAndRemedy`, `SetupTest.GenkeyWarnsOnlyAboutWorldReadableOutputFile`.
