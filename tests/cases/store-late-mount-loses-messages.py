#!/usr/bin/env python3
"""Promise (docs/bulk.md: "The daemon starts with a read-only, full or missing state directory ... and opens the store
when the disk allows it"; after a loss, `lost_messages` counts it and `kestrel wait --bulk` fails).

The disk of state_directory is mounted after the daemon has started, during an outage. The messages that were confirmed
before the mount never arrive. Because the disk holds at least as many undelivered messages, nothing reports the loss.
--control mounts the disk before the start.
"""

import time

from lib.load import CLEANUP_STACK, run_command, wait_until
from lib_operator import IS_CONTROL, create_pair, enter_private_mount_namespace, require, run_case, start_hosts


def run_scenario():
    enter_private_mount_namespace()
    post, engine = create_pair()
    disk_directory = engine.directory / "disk"
    disk_directory.mkdir(0o700)
    CLEANUP_STACK.callback(run_command, "umount", "-l", engine.state_directory, check=False)

    def mount_disk():
        run_command("mount", "--bind", disk_directory, engine.state_directory)

    mount_disk()
    engine.start_daemon()
    confirmed_ids = [engine.post_message("post-1", "logs", b"before the restart") for _ in range(5)]
    engine.stop_daemon()
    run_command("umount", engine.state_directory)

    if IS_CONTROL:
        mount_disk()
    engine.start_daemon()
    confirmed_ids += [engine.post_message("post-1", "logs", b"after the restart") for _ in range(3)]
    if not IS_CONTROL:
        mount_disk()
    start_hosts(post)

    def try_post():
        return engine.send_request("POST", "/v1/outbox/post-1/logs", b"after the mount")[0] == 201

    require(wait_until(try_post, 10, 0.5), "a post after the mount")
    time.sleep(2)
    wait_status = engine.run_cli("wait", "--bulk", "--timeout", "10").returncode
    messages = post.drain_inbox("engine-7", "logs", 3)
    missing_ids = [item for item in confirmed_ids if item not in [message[0] for message in messages]]
    lost_count = engine.get_status()["bulk"].get("lost_messages", 0)
    gap_count = sum("Kestrel-Gap" in message[2] for message in messages)
    print(f"wait --bulk: {wait_status}; lost_messages: {lost_count}; gaps: {gap_count}; doctor: {engine.run_doctor()}")
    if missing_ids and (wait_status == 0 or lost_count == 0):
        return [f"{len(missing_ids)} confirmed messages never arrived, and nothing reports them"]
    return []


run_case(run_scenario)
