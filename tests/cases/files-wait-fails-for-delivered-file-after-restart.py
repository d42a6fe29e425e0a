#!/usr/bin/env python3
"""Promise (docs/files.md): `kestrel wait --bulk` waits until the outbox has no file to send.

Fault: a viewer keeps an outbox file open for reading. The file is delivered, and `wait --bulk` succeeds. The vehicle
leaves coverage and loses its daemon, and the viewer ends. After the next start, `wait --bulk` times out on that file.
--control has no viewer.
"""

import subprocess
import time

from lib.harness import run_test
from lib_files import IS_CONTROL, get_inbox, get_outbox, start_star, write_file


def run_wait(node):
    return subprocess.run(node.get_cli_command("wait", "--bulk", "--timeout", 10), capture_output=True, text=True)


def test_restart_with_retained_file():
    with start_star() as (fleet, sender, receiver):
        with open(write_file(get_outbox(sender, receiver) / "flight.log", b"log\n")) as viewer_file:
            if IS_CONTROL:
                viewer_file.close()
            assert run_wait(sender).returncode == 0, "the first wait failed"
            assert (get_inbox(receiver, sender) / "flight.log").exists(), "flight.log has not arrived"
            fleet.set_link("mesh", sender, receiver, is_cut=True)
            time.sleep(3)
            sender.kill_daemon()
        sender.start_daemon(is_new_boot=True)
        result = run_wait(sender)
        return [result.stderr.strip()] if result.returncode != 0 else []


run_test(test_restart_with_retained_file)
