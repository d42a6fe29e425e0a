#!/usr/bin/env python3
"""Promise: a transfer of any size continues by itself, and refused files do not stop the others.

Fault: the outbox also has 300 small files that the peer refuses, because its inbox has a link with their
directory's name. The receiver keeps each refused file as an unfinished one, so every retry (each minute) exceeds
the limit of 64 and deletes the unfinished large file. A file that takes more than a minute never arrives. With
--control 50 files are refused.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, get_partial_bytes, start_star, write_file

REFUSED_COUNT = 50 if IS_CONTROL else 300
FILE_BYTES, RATE_KBIT = 18_000_000, 2000  # About 80 s.
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 105))


def test_large_file_beside_refused_files():
    with start_star(rate_kbit=RATE_KBIT) as (fleet, sender, receiver):
        outbox, inbox = get_outbox(sender, receiver), get_inbox(receiver, sender)
        inbox.mkdir(parents=True)
        (inbox / "photos").symlink_to("missing")
        for index in range(REFUSED_COUNT):
            write_file(outbox / ".photos" / f"{index}.jpg", os.urandom(2000))
        time.sleep(1)
        (outbox / ".photos").rename(outbox / "photos")
        wait_until(lambda: "stays in the outbox" in sender.log_path.read_text(), 15, "the first refusal")
        write_file(outbox / "sensor.log", os.urandom(FILE_BYTES))
        start_time, previous_bytes, violations = time.monotonic(), 0, []
        while (elapsed_s := time.monotonic() - start_time) < TIMEOUT_S:
            partial_bytes = get_partial_bytes(receiver, sender)
            if (inbox / "sensor.log").exists():
                break
            if partial_bytes < previous_bytes:
                violations.append(
                    f"after {elapsed_s:.0f} s the receiver discarded {previous_bytes} of {FILE_BYTES} bytes"
                )
            previous_bytes = partial_bytes
            time.sleep(0.2)
        print(f"has_arrived={(inbox / 'sensor.log').exists()} elapsed_s={elapsed_s:.0f} partial_bytes={previous_bytes}")
        return [] if (inbox / "sensor.log").exists() else violations + [f"the file did not arrive in {TIMEOUT_S} s"]


run_test(test_large_file_beside_refused_files)
