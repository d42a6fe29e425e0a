#!/usr/bin/env python3
"""Promise (CHANGELOG.md: the store "migrates at the first start", "Stored data is kept").

Under 0.1.0, small messages fill the sender's 40 MB disk during an outage, and expire. The store is healthy, and its
reserve is intact. After the upgrade the migration never fits, so the store stays read-only: the purge that would free
the disk gets 507, as does every other request. --control restarts 0.1.0 instead, where the purge succeeds.
PREVIOUS_BIN_DIRECTORY must hold the programs of 0.1.0.
"""

import contextlib
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.load import KESTRELD, UnixConnection, mount_tmpfs, wait_until
from lib_operator import IS_CONTROL, create_pair, enter_private_mount_namespace, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    enter_private_mount_namespace()
    mount_tmpfs(engine.state_directory, f"size={os.environ.get('DISK_MB', 40)}m,mode=700")
    for host in (post, engine):
        host.daemon_path = Path(os.environ["PREVIOUS_BIN_DIRECTORY"], "kestreld").resolve()
    engine.config["bulk"]["lifetime_s"] = 5
    engine.start_daemon()

    def post_until_refused(_):
        with contextlib.closing(UnixConnection(engine.socket_path)) as connection:
            while connection.send_request("POST", "/v1/outbox/post-1/sensors", b"r" * 64)[0] == 201:
                pass

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(post_until_refused, range(16)))
    require(wait_until(lambda: engine.get_bulk_counts()["stored"] == 0, 60), "the messages did not expire")
    time.sleep(12)
    require(engine.get_status()["bulk"]["available"], "the store of 0.1.0 is read-only")
    print(
        engine.get_bulk_counts(), os.listdir(engine.state_directory / "bulk"), shutil.disk_usage(engine.state_directory)
    )
    if not IS_CONTROL:
        post.daemon_path = engine.daemon_path = KESTRELD
    engine.stop_daemon()
    start_hosts(post, engine)
    if wait_until(lambda: engine.run_cli("bulk", "purge").returncode == 0, 60, 2):
        return []
    bulk = engine.get_status()["bulk"]
    return [
        f"60 s after the upgrade, available={bulk['available']}, and the purge fails: "
        + engine.run_cli("bulk", "purge").stderr.strip()
    ]


run_case(run_scenario)
