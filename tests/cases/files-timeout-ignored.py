#!/usr/bin/env python3
"""Promise: `kestrel send --timeout SECONDS` fails after that time.

Fault: the sender's disk stalls (fsfreeze) during the transfer. Each request to the daemon has its own timeout of 60 s,
so `--timeout 5` returns after more than a minute. With --control the link is cut instead.
"""

import os
import time

from lib.harness import run_command, run_test, wait_until
from lib_files import IS_CONTROL, MIB, SendCommand, get_partial_bytes, start_star, write_file

TIMEOUT_S, TOLERANCE_S = 5, 5


def test_timeout_with_stalled_disk():
    with start_star(rate_kbit=2000) as (fleet, sender, receiver):
        path = write_file(fleet.directory / "sensor.log", os.urandom(20 * MIB))
        start_time = time.monotonic()
        with SendCommand(sender, receiver, "--timeout", TIMEOUT_S, path) as command:
            wait_until(lambda: get_partial_bytes(receiver, sender) > 0, 4, "the first bytes")
            if IS_CONTROL:
                fleet.set_link("mesh", sender, receiver, is_cut=True)
                exit_status = command.wait_for_exit(90)
            else:
                run_command("fsfreeze", "--freeze", sender.disk)
                try:
                    exit_status = command.wait_for_exit(90)
                finally:
                    run_command("fsfreeze", "--unfreeze", sender.disk)
        duration_s = time.monotonic() - start_time
        print(
            f"exit_status={exit_status} duration_s={duration_s:.1f} "
            f"progress_count={len(command.get_events('progress'))}"
        )
        return (
            [f"--timeout {TIMEOUT_S} returned after {duration_s:.0f} s"] if duration_s > TIMEOUT_S + TOLERANCE_S else []
        )


run_test(test_timeout_with_stalled_disk)
