#!/usr/bin/env python3
"""Promise (docs/files.md): "The files of a peer that you remove are deleted `keep_sent_s` later."

Fault: OUTBOX/PEER is a mount of its own, so the files are kept below it. The peer is removed, and
the daemon restarts. With --control the directory is on the outbox's file system.
"""

from lib.harness import run_command, run_test, wait_until
from lib_files import IS_CONTROL, get_outbox, list_files, start_star, write_file

KEEP_SENT_S = 5


def test_removed_peer():
    with start_star(receiver_count=2) as (fleet, sender, receiver, _):
        outbox = get_outbox(sender, receiver)
        if not IS_CONTROL:
            run_command("mount", "-t", "tmpfs", "tmpfs", outbox)
        write_file(outbox / "events.log", b"first\n")
        wait_until(lambda: sender.request_json("GET", "/v1/files")[1]["kept_count"] == 1, 30, "a kept file")
        sender.kill_daemon()
        sender.peer_names.remove(receiver.name)
        sender.bulk_options["keep_sent_s"] = KEEP_SENT_S
        sender.start_daemon()
        if wait_until(lambda: not list_files(outbox.parent), 4 * KEEP_SENT_S):
            return []
        return [f"{list_files(outbox.parent)} remain, and the status is {sender.request_json('GET', '/v1/files')[1]}"]


run_test(test_removed_peer)
