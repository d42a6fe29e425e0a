# The wire format changed under one protocol version

**Found by.** An independent tester (a model).

**How it showed.** A pair of two builds connected, and then failed with malformed frames and no version error.

**Cause.** A change of the acknowledgement's layout did not raise the version.

**Fix.** The protocol is version 2. A node names each peer whose handshakes have another version, and says which of the two to
upgrade; see [upgrade.md](../upgrade.md).

**Attempts and cost.** A fleet must upgrade together.

**Test.** `tests/engine/protocol_version_test.cpp`, `MonitoringTest.OtherProtocolVersionNamesTheNodeToUpgrade`; the case
`operator-rolling-upgrade`.
