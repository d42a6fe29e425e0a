# Trying each address of a name delays the recovery from an outage

**Found** by an independent tester (a model). It is open, and a regression: commands resume after 3 to 6 s, or 16 s on a metered link, against under 0.8 s in 0.3.0. No fix has been tried.

**Cause.** From reading: `Peer::review_addresses` leaves the proven address after 10 s, and gives it no preference afterwards. The change that caused it stays, because [the former bug](report-post-name-has-no-address-fallback.md) cut a node off for good.

**Test.** `tests/cases/dns-address-rotation-delays-recovery.py`, expected to fail.
