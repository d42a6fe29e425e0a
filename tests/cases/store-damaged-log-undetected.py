#!/usr/bin/env python3
"""Promise: a corrupt store is set aside, and the receiver sees a gap; a confirmed message is never lost silently.

Fault: a clean stop leaves the newest confirmed messages only in store.db-wal. After one bit of that file flips, SQLite
discards every later commit without an error. The daemon reports no corruption, `kestrel wait --bulk` exits with 0, and
the stream continues without Kestrel-Gap or Kestrel-Expired-Count. Only the damaged message may be lost, and it must be
marked. With --control no bit is flipped.
"""

import subprocess
import time

from lib.harness import run_test
from lib_store import IS_CONTROL, get_bulk_status, post_confirmed, start_star

MESSAGE_COUNT = 20


def make_payload(index):
    return b"confirmed reading %04d" % index


def flip_bit(directory, pattern):
    """Flips one bit in the first occurrence of pattern in the store's files."""
    for path in sorted(directory.iterdir()):
        offset = path.read_bytes().find(pattern)
        if offset >= 0:
            with open(path, "r+b") as store_file:
                store_file.seek(offset)
                store_file.write(bytes([pattern[0] ^ 1]))
            print(f"flipped one bit at offset {offset} of {path.name}")
            return
    raise RuntimeError(f"no file in {directory} contains {pattern}")


def test_damaged_log():
    with start_star() as (fleet, [sender], receiver):
        post_confirmed(sender, receiver, "logs", b"first")
        assert receiver.drain_inbox(sender, "logs"), "the first message did not arrive"
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        ids = [post_confirmed(sender, receiver, "logs", make_payload(index)) for index in range(MESSAGE_COUNT)]
        time.sleep(15)
        sender.process.terminate()
        assert sender.process.wait(10) == 0, "the daemon did not stop cleanly"
        if not IS_CONTROL:
            flip_bit(sender.disk / "state/bulk", make_payload(2))
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        sender.start_daemon()
        sender.wait_for_peer(receiver)
        time.sleep(3)
        post_confirmed(sender, receiver, "logs", b"last")
        messages = receiver.drain_inbox(sender, "logs", timeout_s=3)
        assert messages and messages[-1][1] == b"last", "the last message did not arrive"
        missing_ids = [message_id for message_id in ids if message_id not in [message[0] for message in messages]]
        is_marked = any("Kestrel-Gap" in headers or "Kestrel-Expired-Count" in headers for _, _, headers in messages)
        if not missing_ids or (is_marked and missing_ids == [ids[2]]):
            return []
        wait_command = sender.get_cli_command("wait", "--bulk", "--timeout", 5)
        wait_status = subprocess.run(wait_command, capture_output=True).returncode
        status = get_bulk_status(sender)
        return [
            f"{len(missing_ids)} of {MESSAGE_COUNT} confirmed messages were "
            f"lost; is_marked={is_marked}, corrupt_stores="
            f"{status['counters']['corrupt_stores']}, last_error={status['last_error']}, wait --bulk exited with "
            f"{wait_status}"
        ]


run_test(test_damaged_log)
