#!/usr/bin/env python3
"""Promise (docs/bulk.md, Loss of a disk): Kestrel-Possible-Repeat "is on every message that the inbox held, or that had
been sent to it, before its last reboot, wipe or rollback".

Fault: engine-7 is backed up with a backlog, which the post then reads and acknowledges. The post's disk is replaced.
engine-7 restarts with an empty outbox, and is later restored from the backup. The reader gets every message again,
without the header. --control leaves out the restart of engine-7, and every repeat has the header.
"""

import shutil
import time

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

MESSAGE_COUNT = 5
BACKUP_FILE_NAMES = ("store.db", "store.db-wal", "payloads")


def copy_store(source_directory, target_directory):
    target_directory.mkdir(exist_ok=True)
    for name in BACKUP_FILE_NAMES:
        shutil.copy(source_directory / name, target_directory / name)


def run_scenario():
    post, engine = create_pair()
    engine.start_daemon()
    posted_ids = [engine.post_message("post-1", "logs", b"log") for _ in range(MESSAGE_COUNT)]
    engine.stop_daemon()
    copy_store(engine.state_directory / "bulk", engine.directory / "backup")
    start_hosts(post, engine)
    require([message[0] for message in post.drain_inbox("engine-7", "logs")] == posted_ids, "the first delivery")
    require(wait_until(lambda: not any(engine.get_bulk_counts().values()), 10), "the acknowledgements")

    post.stop_daemon()
    shutil.rmtree(post.state_directory)
    post.start_daemon()
    post.wait_for_peers()
    time.sleep(2)
    if not IS_CONTROL:
        engine.restart_daemon()
        engine.wait_for_peers()
    time.sleep(2)

    engine.stop_daemon()
    copy_store(engine.directory / "backup", engine.state_directory / "bulk")
    engine.start_daemon()
    repeats = post.drain_inbox("engine-7", "logs", 3)
    unmarked_count = sum("Kestrel-Possible-Repeat" not in message[2] for message in repeats)
    print(f"repeats={len(repeats)} unmarked={unmarked_count}")
    return [f"{unmarked_count} acknowledged messages were returned again without the header"] if unmarked_count else []


run_case(run_scenario)
