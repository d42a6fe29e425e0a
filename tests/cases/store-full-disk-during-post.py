#!/usr/bin/env python3
"""Promise: on a full file system the store frees its reserve and still commits deletions. It is read-only only if
another program also takes the reserve's space.

Fault: another program takes the free space once, between the commit of a 4 MiB message and its checkpoint. The log then
holds more than the 2 MiB reserve, and every reopen starts with a checkpoint that fails. The store stays read-only with
its own deletable messages: reads, acknowledgements and purges get 507. With --control no post is in progress.
"""

import contextlib
import os
import threading
import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, MIB, get_bulk_status, get_message_count, print_store_log, start_star

MAX_ATTEMPT_COUNT = 3 if IS_CONTROL else 12


def fill_file_system(path):
    """Allocates the currently free space with one call, so it cannot take the reserve that the daemon frees later."""
    space = os.statvfs(path.parent)
    with open(path, "wb") as filler, contextlib.suppress(OSError):
        os.posix_fallocate(filler.fileno(), 0, space.f_bavail * space.f_frsize)


def stop_posts(stop_event, threads):
    stop_event.set()
    for thread in threads:
        thread.join()


def test_full_disk_during_post():
    with start_star() as (fleet, [sender], receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        payload = os.urandom(4 * MIB)
        filler_path = sender.disk / "filler"
        for attempt_index in range(MAX_ATTEMPT_COUNT):
            stop_event = threading.Event()

            def post_messages():
                while not stop_event.is_set() and sender.post_message(receiver, "logs", payload)[0] == 201:
                    pass

            threads = [threading.Thread(target=post_messages) for _ in range(3)]
            for thread in threads:
                thread.start()
            wait_until(lambda: get_message_count(sender, "stored") >= 8, 20, "8 messages")
            if IS_CONTROL:
                stop_posts(stop_event, threads)
            fill_file_system(filler_path)
            stop_posts(stop_event, threads)
            time.sleep(3)
            if not wait_until(lambda: sender.send_request("POST", "/v1/bulk/purge?state=any")[0] == 200, 25):
                print_store_log(sender)
                print({path.name: path.stat().st_size for path in (sender.disk / "state/bulk").iterdir()})
                return [
                    f"attempt {attempt_index + 1}: a purge got 507 for 25 s, with {get_message_count(sender, 'stored')}"
                    f" messages of 4 MiB to delete; available={get_bulk_status(sender)['available']}"
                ]
            filler_path.unlink()
            wait_until(lambda: not get_bulk_status(sender)["disk_full"], 15, "free space")
            sender.kill_daemon()
            sender.start_daemon()
            wait_until(lambda: (sender.disk / "state/bulk/store.db").stat().st_size < MIB, 20, "vacuum")
        return []


run_test(test_full_disk_during_post)
