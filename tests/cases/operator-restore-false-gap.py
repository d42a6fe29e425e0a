#!/usr/bin/env python3
"""Promise (docs/api.md: `Kestrel-Gap` means that the sender lost its store; docs/bulk.md: "Nothing is lost").

The receiver is backed up. The sender restarts and posts a message, which is read. The receiver is restored, and the
sender restarts again. The next message has `Kestrel-Gap`, although the reader got every message and the sender lost
nothing. --control leaves out the restore.
"""

import shutil

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

BACKUP_FILE_NAMES = ("store.db", "store.db-wal", "payloads")


def copy_store(host, source_directory, target_directory):
    host.stop_daemon()
    target_directory.mkdir(exist_ok=True)
    for name in BACKUP_FILE_NAMES:
        shutil.copy2(source_directory / name, target_directory / name)
    host.start_daemon()


def run_scenario():
    post, engine = create_pair()
    start_hosts(post, engine)

    def transfer_message():
        message_id = engine.post_message("post-1", "logs", b"record")
        messages = post.drain_inbox("engine-7", "logs", 15, 1)
        require([item[0] for item in messages] == [message_id], f"{message_id} did not arrive")
        require(wait_until(lambda: engine.get_message_state("post-1", "logs", message_id)["acknowledged"], 10), "ack")
        return messages[0][2]

    transfer_message()
    copy_store(post, post.state_directory / "bulk", post.directory / "backup")
    engine.restart_daemon()
    transfer_message()
    if not IS_CONTROL:
        copy_store(post, post.directory / "backup", post.state_directory / "bulk")
    engine.restart_daemon()
    return ["the third message has Kestrel-Gap, and none is missing"] if transfer_message()["Kestrel-Gap"] else []


run_case(run_scenario)
