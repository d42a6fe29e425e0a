# A vehicle that returned from another agency stayed its guest

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** 40 s after a pilot had restarted with its own agency's certificate, 0 of 50 commands arrived.

**Cause.** A certificate was fetched only for a higher serial, but the serials of two authorities are not comparable.

**Fix.** The handshake carries a digest of the certificate, and any difference fetches it. [One
demand](../peer-demand.md) has the design and its costs.

**Tests.** `HiddenPeerTest.CertificateOfTheFirstAuthorityReplacesOneWithAHigherSerial`. Cases:
`member-returned-vehicle-stays-guest`.
