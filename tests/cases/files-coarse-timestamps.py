#!/usr/bin/env python3
"""Promise: an outbox file is deleted only after the peer confirms it, and a file that changes is sent again.

Fault: the outbox is on a file system with timestamps of 1 s (ext4 with 128-byte inodes; FAT has 2 s). A file is
replaced by one of equal size within the same second, by a rename from a dot name. The daemon sends the first
version and then deletes the second, which exists nowhere afterwards. With --control the file system has nanosecond
timestamps.
"""

import time

from lib.harness import run_command, run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, list_files, start_star, write_file

FILE_COUNT = 5
WRITE_OFFSETS_S = (0.55, 0.80)  # Within one second of the wall clock.


def format_sender_disk(fleet, sender, receiver):
    sender.unmount_disk()
    run_command("mkfs.ext4", "-q", "-F", "-I", 256 if IS_CONTROL else 128, sender.image)
    sender.mount_disk()
    get_outbox(sender, receiver).mkdir(parents=True)


def test_replacement_within_one_second():
    with start_star(prepare_nodes=format_sender_disk, delay_ms=300, rate_kbit=2000) as (fleet, sender, receiver):
        outbox, final_contents = get_outbox(sender, receiver), {}
        for index in range(FILE_COUNT):
            second = int(time.time()) + 1
            for version, offset_s in enumerate(WRITE_OFFSETS_S):
                time.sleep(max(second + offset_s - time.time(), 0))
                final_contents[index] = f"report {index} version {version}\n".encode()
                write_file(outbox / f"report-{index}.txt", final_contents[index])
        wait_until(lambda: not list_files(outbox), 30)
        time.sleep(3)
        paths = list_files(outbox) + list_files(get_inbox(receiver, sender))
        contents = {path.read_bytes() for path in paths}
        print(f"outbox_file_count={len(list_files(outbox))} contents={sorted(contents)}")
        return [
            f"{content!r} was deleted from the outbox and never sent"
            for content in final_contents.values()
            if content not in contents
        ]


run_test(test_replacement_within_one_second)
