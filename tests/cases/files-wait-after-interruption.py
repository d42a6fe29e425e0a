#!/usr/bin/env python3
"""Promise: `kestrel wait --bulk` returns when every stored message is delivered, and fails only if one expired.

Fault: `kestrel send --timeout` gives up during an outage, and its internal request expires. The daemon's cleaner
deletes such requests, but runs only after a file message arrives. From then on `kestrel wait --bulk` fails at once
for a user whose messages were all delivered, and no alert explains it. With --control no file is sent.
"""

import os
import subprocess
import time

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, MIB, SendCommand, start_star, write_file

LIFETIME_S = 5
TIMEOUT_S = 70  # More than two intervals of the cleaner.


def test_wait_after_interrupted_send():
    with start_star(bulk_options={"lifetime_s": LIFETIME_S}) as (fleet, sender, receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        if not IS_CONTROL:
            path = write_file(fleet.directory / "sensor.log", os.urandom(MIB))
            with SendCommand(sender, receiver, "--timeout", 2, path) as command:
                assert command.wait_for_exit(10) == 1, command.events
        time.sleep(LIFETIME_S + 1)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        time.sleep(5)
        assert sender.post_message(receiver, "logs", b"reading")[0] == 201, "the post was refused"
        assert len(receiver.drain_inbox(sender, "logs")) == 1, "the message did not arrive"
        results = []

        def run_wait_command():
            results.append(subprocess.run(sender.get_cli_command("wait", "--bulk"), capture_output=True, text=True))
            return results[-1].returncode == 0 or time.sleep(2)

        if wait_until(run_wait_command, TIMEOUT_S):
            return []
        print(sender.request_json("GET", "/v1/bulk/streams")[1])
        return [f"kestrel wait --bulk still fails after {TIMEOUT_S} s: {results[-1].stderr.strip()}"]


run_test(test_wait_after_interrupted_send)
