#!/usr/bin/env python3
"""Promise: a transfer continues by itself, and `kestrel send` exits once the peer has stored every file.

Fault: the return direction carries 23 kbit/s, the rate of a real 64 kbit/s radio (docs/deployment.md). The reply
for 1,024 small files has 35 kB and takes more than 10 s, so the sender abandons every request, ignores the replies
that are on their way, and asks again, which queues more replies. All files are in the inbox within seconds, and
none is confirmed. With --control the same files cross the same link in commands of 250 files.
"""

import os
import time

from lib.harness import run_test
from lib_files import IS_CONTROL, SendCommand, get_inbox, list_files, start_star, write_file

FILE_COUNT = 2000
BATCH_SIZE = 250 if IS_CONTROL else FILE_COUNT
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 105))


def test_slow_return_link():
    with start_star(rate_kbit=2000) as (fleet, sender, receiver):
        fleet.set_direction("mesh", receiver, sender, rate_kbit=23)
        paths = [write_file(fleet.directory / f"readings/{index}.txt", b"%d\n" % index) for index in range(FILE_COUNT)]
        start_time, confirmed_count = time.monotonic(), 0
        for index in range(0, FILE_COUNT, BATCH_SIZE):
            with SendCommand(sender, receiver, *paths[index : index + BATCH_SIZE]) as command:
                command.wait_for_exit(max(start_time + TIMEOUT_S - time.monotonic(), 0))
            confirmed_count += len(command.get_events("file"))
        reply_bytes = receiver.request_json("GET", "/v1/status")[1]["bulk"]["counters"]["posted"]["bytes"]
        print(
            f"duration_s={time.monotonic() - start_time:.0f} "
            f"inbox_file_count={len(list_files(get_inbox(receiver, sender)))}",
            f"confirmed_count={confirmed_count} reply_bytes={reply_bytes} last_event={command.get_last_event()}",
        )
        return (
            []
            if confirmed_count == FILE_COUNT
            else [f"{confirmed_count} of {FILE_COUNT} files were confirmed in {TIMEOUT_S} s"]
        )


run_test(test_slow_return_link)
