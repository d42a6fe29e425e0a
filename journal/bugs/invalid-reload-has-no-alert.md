# `systemctl reload` of an invalid file raised no alert

**Found by.** An independent tester (a model).

**How it showed.** An edit revoked a peer and had a typing error. The reload failed and the peer stayed connected, but the status had no alert.

**Cause.** The unit ran `kestrel check` first, and its failure ended the reload before the signal.

**Fix.** The unit sends SIGHUP first. The daemon refuses the file and raises the alert, and the check then fails the reload.

**Test.** `test_reload_of_invalid_file_fails_and_raises_alert` in `tests/system/test_unit.py`; the case `operator-invalid-reload-has-no-alert`. Both run the unit's
commands without systemd.
