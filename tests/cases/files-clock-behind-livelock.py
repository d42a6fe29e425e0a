#!/usr/bin/env python3
"""Promise: a transfer of any size continues by itself after restarts and power loss.

Fault: the receiver holds an unfinished file of an interrupted `kestrel send`, and reboots with its wall clock 40
days behind (no RTC battery). The test cannot set the host's clock, so it advances that file's change time on the
unmounted disk instead. Each new unfinished file is now "30 days older than the newest", and is deleted by the
request that creates it. No file larger than one request arrives, and the sender repeats it at the link's rate with
no reason shown. With --control the clock is 20 days behind.
"""

import os
import time

from lib.harness import run_command, run_test, wait_until
from lib_files import (
    IS_CONTROL,
    MIB,
    SendCommand,
    get_partial_bytes,
    get_sent_bytes,
    get_work_directory,
    list_files,
    print_log_lines,
    start_star,
    write_file,
)

CLOCK_STEP_S = (20 if IS_CONTROL else 40) * 86400
FILE_BYTES, TIMEOUT_S = 3 * MIB, 30


def test_backward_clock_step():
    with start_star(rate_kbit=20_000) as (fleet, sender, receiver):
        with SendCommand(sender, receiver, write_file(fleet.directory / "video.ts", os.urandom(100 * MIB))):
            wait_until(lambda: get_partial_bytes(receiver, sender) > 0, 10, "an unfinished file")
        run_command(*sender.get_cli_command("wait", "--bulk"))
        time.sleep(1)
        receiver.kill_daemon()
        partial_paths = list_files(get_work_directory(receiver) / sender.name)
        receiver.unmount_disk()
        for path in partial_paths:
            for field in ("ctime", "mtime"):
                request = (
                    f"set_inode_field /{path.relative_to(receiver.disk)} {field} @{int(time.time()) + CLOCK_STEP_S}"
                )
                run_command("debugfs", "-w", "-R", request, receiver.image)
        receiver.mount_disk()
        assert partial_paths[0].stat().st_ctime > time.time() + CLOCK_STEP_S - 60, "debugfs did not set the change time"
        assert receiver.start_daemon(is_new_boot=True), "the receiver did not restart"

        path, start_bytes = write_file(fleet.directory / "sensor.log", os.urandom(FILE_BYTES)), get_sent_bytes(sender)
        with SendCommand(sender, receiver, "--timeout", TIMEOUT_S, path) as command:
            exit_status = command.wait_for_exit(TIMEOUT_S + 10)
        sent_bytes = get_sent_bytes(sender) - start_bytes
        print(f"exit_status={exit_status} sent_bytes={sent_bytes} last_events={command.events[-2:]}")
        print_log_lines(receiver, "files:")
        return (
            []
            if exit_status == 0
            else [
                f"a file of {FILE_BYTES} bytes did not arrive in {TIMEOUT_S} s, "
                f"although the link carried {sent_bytes} bytes"
            ]
        )


run_test(test_backward_clock_step)
