#!/usr/bin/env python3
"""Promise: the status gives the store's availability, and an alert fires after 30 s without it.

Fault: writes to the store's file system block for 50 s (fsfreeze stands for a stalled SD card). No post is answered,
yet the status says available and P3 holding, kestrel_bulk_store_available is 1, and doctor has no finding.
--control does not freeze the file system.
"""

import time

from lib.load import CLEANUP_STACK, run_command
from lib_operator import IS_CONTROL, create_pair, enter_private_mount_namespace, require, run_case, start_hosts


def try_post(host):
    try:
        return host.send_request("POST", "/v1/outbox/post-1/logs", b"sample", timeout_s=10)[0]
    except OSError:
        return None


def run_scenario():
    enter_private_mount_namespace()
    post, engine = create_pair()
    image_path = engine.directory / "disk.img"
    run_command("truncate", "--size", "256M", image_path)
    run_command("mkfs.ext4", "-q", image_path)
    run_command("mount", "-o", "loop", image_path, engine.state_directory)
    CLEANUP_STACK.callback(run_command, "umount", "--lazy", engine.state_directory, check=False)
    engine.config["bulk"]["max_bytes"] = 100_000_000
    start_hosts(post, engine)
    require(try_post(engine) == 201, "the first post failed")
    time.sleep(2)
    try:
        if not IS_CONTROL:
            run_command("fsfreeze", "--freeze", engine.state_directory)
        statuses = [try_post(engine) for _ in range(5)]
        status, metrics, doctor = engine.get_status(), engine.get_metrics(), engine.run_doctor()
        promise = engine.get_promise("P3")
    finally:
        run_command("fsfreeze", "--unfreeze", engine.state_directory, check=False)
    print(
        f"posts={statuses} available={status['bulk']['available']} P3={promise} alerts={status['alerts']} "
        f"metric={metrics['kestrel_bulk_store_available']} doctor={doctor}"
    )
    if 201 not in statuses and promise["state"] == "holding" and not status["alerts"]:
        return ["no post succeeded for 50 s, and the status reports a healthy store"]
    return []


run_case(run_scenario)
