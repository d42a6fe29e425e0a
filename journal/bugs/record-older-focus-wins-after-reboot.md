# An older video focus overrides the latest after its issuer's reboot

**Found** while fixing [the same fault after a restart](record-older-focus-wins-after-restart.md). It is open.

**Cause.** After a reboot the issuer does not know how long it was off, so it cannot tell whether its focus is later than one that another post issued in a partition. The higher counter then wins.

**Not built.** The focused node usually knows the true age, and tells the issuer. That age is also too low if both have rebooted, so the message would have to say whether it is exact.

**Test.** `tests/cases/record-older-focus-wins-after-reboot.py`, an expected failure.
