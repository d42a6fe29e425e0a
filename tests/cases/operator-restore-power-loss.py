#!/usr/bin/env python3
"""Promise: a message that gets 201 is on stable storage and survives a power loss, also after a
restore.

Fault: a node with a backlog and little free space is stopped, and its store is copied to a replacement disk as the
manual says. The daemon starts and confirms 10 messages, and the power fails 3 s later. It has synced its log but never
store.db, which is then empty, so it discards the log and starts with no messages and no warning. --control runs sync on
the copied files before the start.
"""

import shutil
import time

from lib.harness import start_pair
from lib.load import run_command
from lib_operator import IS_CONTROL, STORE_FILE_NAMES, require, run_case


def stop_daemon(node):
    node.process.terminate()
    require(node.process.wait(10) == 0, "the daemon did not exit with 0")


def run_scenario():
    with start_pair() as (fleet, sender, receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        run_command("fallocate", "--length", shutil.disk_usage(sender.disk).free - 50_000_000, sender.disk / "other")
        require(sender.post_message(receiver, "backlog", b"before the backup")[0] == 201, "the first post failed")
        time.sleep(3)
        stop_daemon(sender)
        store_directory, backup_directory = sender.disk / "state" / "bulk", sender.directory / "backup"
        backup_directory.mkdir()
        run_command("cp", *(store_directory / name for name in STORE_FILE_NAMES), backup_directory)
        print("backup:", {path.name: path.stat().st_size for path in backup_directory.iterdir()})

        sender.wipe_disk()
        store_directory.mkdir(parents=True)
        run_command("cp", *backup_directory.iterdir(), store_directory)
        if IS_CONTROL:
            run_command("sync", "--file-system", store_directory)
        require(sender.start_daemon(is_new_boot=True), "the restored daemon did not start")
        posts = [sender.post_message(receiver, "logs", b"%d" % index) for index in range(10)]
        require(all(status == 201 for status, _ in posts), f"post statuses: {posts}")
        time.sleep(3)

        sender.shut_down_file_system()
        sender.kill_daemon()
        sender.unmount_disk()
        sender.mount_disk()
        print("after the power loss:", {path.name: path.stat().st_size for path in store_directory.iterdir()})
        require(sender.start_daemon(is_new_boot=True), "the daemon did not start after the power loss")
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        sender.wait_for_peer(receiver)
        received_ids = [message[0] for message in receiver.drain_inbox(sender, "logs", 5)]
        print(
            f"received={len(received_ids)} of 10, P3={sender.request_json('GET', '/v1/status')[1]['promises'][2]}, "
            f"state={sender.get_message_state(receiver, 'logs', posts[0][1])}"
        )
        if received_ids != [message_id for _, message_id in posts]:
            return [f"{10 - len(received_ids)} of 10 confirmed messages were lost"]
        return []


run_case(run_scenario)
