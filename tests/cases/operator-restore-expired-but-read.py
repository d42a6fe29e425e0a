#!/usr/bin/env python3
"""Promise (docs/api.md, `may_have_arrived`): a message that is `expired` without that flag was not read.

The sender is backed up while a message is `stored`. It expires, is retried, and is read and acknowledged. After the
restore, the sender reports it as `expired` with `may_have_arrived: false`, although the receiver has the record of its
acknowledgement. --control leaves out the restore.
"""

import shutil
import time

from lib_operator import IS_CONTROL, create_pair, require, run_case

BACKUP_FILE_NAMES = ("store.db", "store.db-wal", "payloads")


def copy_store(host, source_directory, target_directory):
    host.stop_daemon()
    target_directory.mkdir(exist_ok=True)
    for name in BACKUP_FILE_NAMES:
        shutil.copy2(source_directory / name, target_directory / name)
    host.start_daemon()


def run_scenario():
    post, engine = create_pair()
    engine.config["bulk"]["lifetime_s"] = 3
    engine.start_daemon()
    message_id = engine.post_message("post-1", "logs", b"record")
    copy_store(engine, engine.state_directory / "bulk", engine.directory / "backup")
    time.sleep(4)
    post.start_daemon()
    engine.wait_for_peers()
    time.sleep(2)
    require(engine.run_cli("bulk", "retry").returncode == 0, "the retry failed")
    require([item[0] for item in post.drain_inbox("engine-7", "logs")] == [message_id], "the retry did not arrive")
    if not IS_CONTROL:
        copy_store(engine, engine.directory / "backup", engine.state_directory / "bulk")
    engine.wait_for_peers()
    time.sleep(5)
    state = engine.get_message_state("post-1", "logs", message_id)
    return (
        [f"the message was read, and its state is {state}"]
        if (state["state"] == "expired" and not state["may_have_arrived"])
        else []
    )


run_case(run_scenario)
