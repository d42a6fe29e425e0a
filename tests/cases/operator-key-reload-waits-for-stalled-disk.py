#!/usr/bin/env python3
"""Promise (docs/bulk.md: "Live traffic needs no disk"; docs/deployment.md: a reload applies a new private key).

Writes to the state directory block (fsfreeze stands for a stalled SD card), and a reload replaces the private key. All
live traffic and the API stop until the disk returns. --control reloads the unchanged key on the frozen file system.
"""

import time

from lib.load import CLEANUP_STACK, run_command
from lib_operator import (
    IS_CONTROL,
    create_pair,
    enter_private_mount_namespace,
    measure_commands,
    require,
    run_case,
    start_hosts,
)


def run_scenario():
    enter_private_mount_namespace()
    post, engine = create_pair()
    image_path = engine.directory / "disk.img"
    run_command("truncate", "--size", "256M", image_path)
    run_command("mkfs.ext4", "-q", image_path)
    run_command("mount", "-o", "loop", image_path, engine.state_directory)
    CLEANUP_STACK.callback(run_command, "umount", "--lazy", engine.state_directory, check=False)
    start_hosts(post, engine)
    engine.post_message("post-1", "logs", b"sample")
    time.sleep(2)
    try:
        run_command("fsfreeze", "--freeze", engine.state_directory)
        if not IS_CONTROL:
            engine.generate_key()
            post.config["peer"][0]["public_key"] = engine.public_key
        for host in (post, engine):
            require(host.reload_daemon(), f"reload of {host.name}")
        time.sleep(5)
        result, is_answering = measure_commands(post, engine, 10), engine.is_answering()
    finally:
        run_command("fsfreeze", "--unfreeze", engine.state_directory, check=False)
    print(result, "status answered:", is_answering)
    violations = [] if is_answering else ["GET /v1/status was not answered"]
    if result["lost"] > result["sent"] / 10:
        violations.append(f"{result['lost']} of {result['sent']} commands were lost, 5 to 15 s after the reload")
    return violations


run_case(run_scenario)
