#!/usr/bin/env python3
"""Promise: deleting INBOX/.kestrel is safe, and a file appears only after its SHA-256 is verified.

Fault: INBOX/.kestrel is deleted recursively during a transfer. If the unfinished file is unlinked between the
receiver's stat and its open(O_CREAT), the receiver creates it again, writes at the old offset, and verifies a hash
that it keeps in memory. It publishes a file that starts with zeros, and the sender deletes the original. The
interval is short, so this script deletes the directory when a request is being served (inotify), and repeats until
a deletion leaves a sparse file. With --control nothing is deleted.
"""

import os
import random
import select
import time

from lib.harness import LIBC, run_test, wait_until
from lib_files import (
    IS_CONTROL,
    MIB,
    compute_sha256,
    get_inbox,
    get_outbox,
    get_partial_bytes,
    get_work_directory,
    list_files,
    start_star,
    write_file,
)

IN_OPEN = 0x20
FILE_BYTES = 40 * MIB
DELETION_PERIOD_S = 75


def delete_during_request(work_directory, peer_directory):
    """Makes the system calls of `rm -r work_directory`, up to 100 us after the receiver opens peer_directory."""
    removals = [(LIBC.unlink, path) for path in list_files(peer_directory)] + [(LIBC.rmdir, peer_directory)]
    removals += [(LIBC.unlink, path) for path in work_directory.glob(".ledger*")] + [(LIBC.rmdir, work_directory)]
    removals = [(remove_entry, os.fsencode(path)) for remove_entry, path in removals]
    descriptor, poller, delay_ns = LIBC.inotify_init1(os.O_NONBLOCK), select.poll(), random.randrange(100_000)
    poller.register(descriptor, select.POLLIN)
    LIBC.inotify_add_watch(descriptor, os.fsencode(peer_directory), IN_OPEN)
    deadline = time.monotonic() + 1
    while not poller.poll(0) and time.monotonic() < deadline:
        pass
    deletion_time_ns = time.monotonic_ns() + delay_ns
    while time.monotonic_ns() < deletion_time_ns:
        pass
    for remove_entry, path in removals:
        remove_entry(path)
    os.close(descriptor)


def has_leading_zeros(directory):
    for path in list_files(directory):
        try:
            with open(path, "rb") as partial_file:
                if partial_file.read(4096) == bytes(4096):
                    return True
        except FileNotFoundError:
            pass
    return False


def test_deletion_during_transfer():
    with start_star(disk_mib=512, delay_ms=1, rate_kbit=100_000) as (fleet, sender, receiver):
        content = os.urandom(FILE_BYTES)
        source = write_file(get_outbox(sender, receiver) / "sensor.log", content)
        work_directory, target = get_work_directory(receiver), get_inbox(receiver, sender) / source.name
        deadline, deletion_count = time.monotonic() + DELETION_PERIOD_S, 0
        while not IS_CONTROL and time.monotonic() < deadline and not target.exists():
            if not wait_until(lambda: get_partial_bytes(receiver, sender) > 0, 5):
                continue
            if has_leading_zeros(work_directory / sender.name):
                break
            delete_during_request(work_directory, work_directory / sender.name)
            deletion_count += 1
        wait_until(lambda: target.exists() and not source.exists(), 35, "delivery of the file")
        received = target.read_bytes()
        zero_count = len(received) - len(received.lstrip(b"\0"))
        print(f"deletion_count={deletion_count} leading_zero_count={zero_count} source_exists={source.exists()}")
        return (
            []
            if received == content
            else [
                f"the inbox file has SHA-256 {compute_sha256(received)[:16]}, not {compute_sha256(content)[:16]}; its "
                f"first {zero_count} bytes are zeros, and the outbox file is deleted"
            ]
        )


run_test(test_deletion_during_transfer)
