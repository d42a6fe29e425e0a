#!/usr/bin/env python3
"""A reader must be able to empty the inbox while another program takes all free space.

Fault: the store has lost its reserve, as after a restore from a backup to a full disk. --control keeps the reserve.
"""

import contextlib
import threading

from lib.harness import run_test, start_pair, wait_until
from lib_store import IS_CONTROL, get_message_count, post_confirmed

MESSAGE_COUNT = 50


def fill_disk(path):
    with contextlib.suppress(OSError), open(path, "ab", buffering=0) as filler:
        for size in (1 << 20, 1024):
            with contextlib.suppress(OSError):
                while filler.write(bytes(size)):
                    pass


def test_full_disk():
    with start_pair() as (_, sender, receiver):
        for index in range(MESSAGE_COUNT):
            post_confirmed(sender, receiver, "logs", bytes(1000), f"key-{index}")
        wait_until(lambda: get_message_count(sender, "delivered") == MESSAGE_COUNT, 10, "delivery")
        receiver.process.terminate()
        assert receiver.process.wait(10) == 0, "the daemon did not stop cleanly"
        if not IS_CONTROL:
            (receiver.disk / "state/bulk/reserve").unlink()
        fill_disk(receiver.disk / "filler")
        stop_event = threading.Event()

        def keep_disk_full():
            while not stop_event.wait(0.001):
                fill_disk(receiver.disk / "filler")

        read_ids = set()

        def read_messages():
            status, headers, _ = receiver.send_request("GET", f"/v1/inbox/{sender.name}/logs")
            message_id = headers["Kestrel-Message-Id"] if status == 200 else None
            if message_id and receiver.send_request("DELETE", f"/v1/inbox/{sender.name}/logs/{message_id}")[0] == 204:
                read_ids.add(message_id)
            return len(read_ids) == MESSAGE_COUNT

        thread = threading.Thread(target=keep_disk_full)
        thread.start()
        try:
            receiver.start_daemon()
            is_drained = wait_until(read_messages, 15)
        finally:
            stop_event.set()
            thread.join()
        return [] if is_drained else [f"{len(read_ids)} of {MESSAGE_COUNT} messages could be read and acknowledged"]


run_test(test_full_disk)
