#!/usr/bin/env python3
"""An outbox file for the role `post` that reaches a second post after the sender's restore must be marked.

An image of the sender's disk is taken while it is out of range. One post then gets the files and the messages. The
sender reboots from the image while that post is stopped. --control reboots the sender on its current disk.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_certified_record import IS_CONTROL, Fleet

FILE_COUNT = 5


def check_marks():
    with Fleet(["post-1", "post-2", "crew-1"], disk_mib=128) as fleet:
        *posts, sender = fleet.nodes.values()
        fleet.connect_all("mesh", delay_ms=5)
        fleet.write_configs()
        fleet.start_daemons()

        def list_files(post):
            return list(post.inbox.glob("crew-1/*.log"))

        for post in posts:
            sender.wait_for_peer(post)
        fleet.set_isolation(sender, True)
        wait_until(lambda: not any(sender.get_peer_status(post.name)["connected"] for post in posts), 20, "the outage")
        for index in range(FILE_COUNT):
            sender.add_outbox_file("post", f"{index}.log", os.urandom(1000))
            sender.request_json("POST", "/v1/outbox/post/logs", b"message %d" % index)
        time.sleep(2)
        sender.save_snapshot()
        fleet.set_isolation(sender, False)
        if sender.run_cli("wait", "--bulk", "--timeout", 20).returncode != 0:
            raise RuntimeError("the first copies were not delivered")
        first, second = sorted(posts, key=lambda post: -len(list_files(post)))
        sender.kill_daemon()
        first.stop_daemon()
        if not IS_CONTROL:
            sender.restore_snapshot()
        sender.erase_run_directory()
        sender.start_daemon(is_new_boot=True)
        wait_until(lambda: len(list_files(second)) == FILE_COUNT, 40, "the second copies")
        messages = second.drain_inbox(sender, "logs")
        print(
            f"messages: {sum('Kestrel-Possible-Repeat' in headers for _, _, headers in messages)} of "
            f"{len(messages)} marked"
        )

        def count_unmarked(post):
            return sum("user.kestrel.possible_repeat" not in os.listxattr(path) for path in list_files(post))

        if count_unmarked(first) + count_unmarked(second) > FILE_COUNT:
            return [
                f"of {FILE_COUNT} files, {count_unmarked(first)} are unmarked at {first.name} and "
                f"{count_unmarked(second)} at {second.name}"
            ]
        return []


run_test(check_marks)
