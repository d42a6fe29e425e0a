#!/usr/bin/env python3
"""Promise: every file below OUTBOX/PEER/ is sent.

Fault: the data disk that holds the outbox is mounted after the daemon has started. The daemon keeps watching the
directory that the mount covers. It sends no file, old or new, and logs nothing. With --control the disk is mounted
before the daemon starts.
"""

from lib.harness import run_command, run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, print_log_lines, start_star, write_file

TIMEOUT_S = 75  # Longer than the retry interval of 60 s.


def mount_data_disk(sender):
    run_command("mount", "-t", "tmpfs", "-o", "size=16m,mode=755", "tmpfs", sender.directory / "data")


def configure_outbox(fleet, sender, receiver):
    (sender.directory / "data").mkdir()
    sender.bulk_options["outbox_directory"] = str(sender.directory / "data/outbox")
    if IS_CONTROL:
        mount_data_disk(sender)


def test_mount_after_start():
    with start_star(prepare_nodes=configure_outbox) as (fleet, sender, receiver):
        wait_until((sender.directory / "data/outbox").exists, 5)
        if not IS_CONTROL:
            mount_data_disk(sender)
        path = write_file(get_outbox(sender, receiver) / "sensor.log", b"reading\n")
        has_arrived = wait_until((get_inbox(receiver, sender) / path.name).exists, TIMEOUT_S)
        print_log_lines(sender, "files:")
        print("alerts:", sender.request_json("GET", "/v1/status")[1]["alerts"])
        return [] if has_arrived else [f"{path.name} was not sent in {TIMEOUT_S} s"]


run_test(test_mount_after_start)
