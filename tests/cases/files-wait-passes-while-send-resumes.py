#!/usr/bin/env python3
"""Promise (docs/files.md): `kestrel wait --bulk` waits until "no `kestrel send` runs".

Fault: a restart of the sender's daemon while `kestrel send` reads a large file again, as it does to resume and to
verify. The command reconnects only after that read, and the daemon reports `starting` for only 2 s. So `wait
--bulk` exits with 0 while the file has not arrived. --control leaves out the restart.
"""

import os
import subprocess
import time
from pathlib import Path

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, MIB, SendCommand, get_inbox, get_partial_bytes, start_star

HOLE_BYTES = 6144 * MIB
TAIL_BYTES = 20 * MIB


def get_read_bytes(process):
    return int(Path(f"/proc/{process.pid}/io").read_text().split()[1])


def test_wait_during_resume():
    with start_star(rate_kbit=20000) as (fleet, sender, receiver):
        # The hole stands for the part of a large log that an earlier run has sent.
        path = sender.disk / "flight.log"
        with open(path, "wb") as file:
            file.seek(HOLE_BYTES)
            file.write(os.urandom(TAIL_BYTES))
        with SendCommand(sender, receiver, path):
            wait_until(lambda: get_partial_bytes(receiver, sender) > HOLE_BYTES, 180, "the first run")
        time.sleep(1)
        with SendCommand(sender, receiver, path) as command:
            wait_until(lambda: get_read_bytes(command.process) > 10 * MIB, 20, "the start of the resume")
            if not IS_CONTROL:
                sender.kill_daemon()
                sender.start_daemon()
            result = subprocess.run(sender.get_cli_command("wait", "--bulk", "--timeout", 120), capture_output=True)
            assert result.returncode == 0, result
            if (get_inbox(receiver, sender) / path.name).exists():
                return []
            return [
                f"wait --bulk exited with 0 before {path.name} arrived; send's exit status: {command.process.poll()}"
            ]


run_test(test_wait_during_resume)
