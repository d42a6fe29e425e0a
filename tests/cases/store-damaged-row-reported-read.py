#!/usr/bin/env python3
"""Promise: damage to a message row is detected, and a message that is reported as acknowledged was read.

Fault: one flipped bit in a row's key makes the lookup miss it, so its checksum is never verified. The sender takes the
missing row for a purged one and skips it, and then takes it for an acknowledged one. With --control no bit is flipped.
"""

import time

from lib.harness import run_test
from lib_store import IS_CONTROL, get_bulk_status, post_confirmed, start_star

MESSAGE_COUNT = 5
LAST_MESSAGE_BYTES = 12345


def flip_sequence_bit(database_path):
    """In format 1 a small row stores its sequence, its payload key and its size in 1, 1 and 2 adjacent bytes."""
    content = bytearray(database_path.read_bytes())
    size_bytes = LAST_MESSAGE_BYTES.to_bytes(2, "big")
    offsets = [
        offset
        for offset in range(len(content) - 4)
        if content[offset] == MESSAGE_COUNT and content[offset + 2 : offset + 4] == size_bytes
    ]
    assert len(offsets) == 1, f"expected one row with size {LAST_MESSAGE_BYTES}, found offsets {offsets}"
    content[offsets[0]] ^= 0x40
    database_path.write_bytes(content)


def test_damaged_row():
    with start_star() as (fleet, [sender], receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        sizes = [100] * (MESSAGE_COUNT - 1) + [LAST_MESSAGE_BYTES]
        ids = [post_confirmed(sender, receiver, "logs", bytes(size)) for size in sizes]
        # A start copies the write-ahead log into store.db.
        sender.kill_daemon()
        sender.start_daemon()
        time.sleep(1)
        sender.kill_daemon()
        if not IS_CONTROL:
            flip_sequence_bit(sender.disk / "state/bulk/store.db")
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        sender.start_daemon()
        received_ids = [message[0] for message in receiver.drain_inbox(sender, "logs", timeout_s=5)]
        states = [
            sender.get_message_state(receiver, "logs", message_id)
            for message_id in ids
            if message_id not in received_ids
        ]
        print("corrupt_stores:", get_bulk_status(sender)["counters"]["corrupt_stores"])
        return [f"a message that never arrived has {state}" for state in states if state.get("state") == "delivered"]


run_test(test_damaged_row)
