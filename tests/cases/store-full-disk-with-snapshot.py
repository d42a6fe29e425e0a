#!/usr/bin/env python3
"""Promise (docs/bulk.md, Space): on a full file system, "reading, acknowledging and purging continue even if another
program takes all freed space".

Fault: a btrfs disk is snapshotted, so that no block of the store can be overwritten or freed, and is then filled.
Acknowledgements stop with 507. --control leaves out the snapshot. Requires btrfs-progs.
"""

import contextlib
import os
import time

from lib.load import run_command, wait_until
from lib_operator import IS_CONTROL, create_pair, get_unprivileged_prefix, require, run_case, start_hosts

MESSAGE_COUNT = 500
MESSAGE_BYTES = 100
USER_ID = 61234


def fill_disk(path):
    with open(path, "ab", buffering=0) as filler:
        for size in (1 << 20, 4096):
            with contextlib.suppress(OSError):
                while filler.write(bytes(size)):
                    pass


def run_scenario():
    post, engine = create_pair()
    post.command_prefix = get_unprivileged_prefix(USER_ID)
    image = post.directory / "disk.img"
    run_command("truncate", "--size", "1G", image)
    run_command("mkfs.btrfs", "-q", image)
    run_command("mount", "-o", "loop", image, post.state_directory)
    try:
        post.directory.parent.chmod(0o755)
        run_command("chown", "-R", f"{USER_ID}:{USER_ID}", post.directory)
        start_hosts(post, engine)
        for index in range(MESSAGE_COUNT):
            headers = {"Idempotency-Key": f"key-{index}"}
            status = engine.send_request("POST", "/v1/outbox/post-1/logs", os.urandom(MESSAGE_BYTES), headers)[0]
            require(status == 201, f"POST returned {status}")
        require(wait_until(lambda: engine.get_bulk_counts()["delivered"] == MESSAGE_COUNT, 30), "delivery")
        time.sleep(12)  # The store becomes idle.
        require((post.state_directory / "bulk/reserve").exists(), "the store has no reserve")
        if not IS_CONTROL:
            run_command("btrfs", "subvolume", "snapshot", "-r", post.state_directory, post.state_directory / "snapshot")
        fill_disk(post.state_directory / "filler")
        acknowledged_ids, statuses = set(), []

        def drain_inbox():
            while True:
                status, _, headers = post.send_request("GET", "/v1/inbox/engine-7/logs")
                if status == 200:
                    message_id = headers["Kestrel-Message-Id"]
                    status = post.send_request("DELETE", f"/v1/inbox/engine-7/logs/{message_id}")[0]
                    if status == 204:
                        acknowledged_ids.add(message_id)
                        fill_disk(post.state_directory / "filler")
                        continue
                statuses.append(status)
                return len(acknowledged_ids) == MESSAGE_COUNT

        if wait_until(drain_inbox, 25, 0.2):
            return []
        print(*post.read_log().splitlines()[-5:], sep="\n")
        print(run_command("ls", "-ls", post.state_directory / "bulk").stdout)
        print("purge:", post.run_cli("bulk", "purge", "engine-7", "--inbox", "--state", "any", "--force").stderr)
        return [f"{len(acknowledged_ids)} of {MESSAGE_COUNT} messages were acknowledged; last status {statuses[-1]}"]
    finally:
        run_command("umount", "--lazy", post.state_directory)


run_case(run_scenario)
