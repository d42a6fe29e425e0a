#!/usr/bin/env python3
"""Promise (docs/bulk.md: "Live traffic needs no disk"; the status reports a disk that has not answered for 5 s).

The daemon starts while writes to its state directory block (fsfreeze stands for a stalled SD card), and its link comes
up 1 s later, as at boot. The link is not used and the API does not answer until the disk returns.
--control does not freeze the file system.
"""

import time

from lib.load import CLEANUP_STACK, KESTRELD, run_command
from lib_operator import (
    IS_CONTROL,
    create_pair,
    enter_private_mount_namespace,
    measure_commands,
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
    engine.stop_daemon()
    engine.run_ip("link set mesh down")
    try:
        if not IS_CONTROL:
            run_command("fsfreeze", "--freeze", engine.state_directory)
        with open(engine.log_path, "a") as log_file:
            engine.process = engine.start_process(KESTRELD, "--config", engine.config_path, stderr=log_file)
        time.sleep(1)
        engine.run_ip("link set mesh up")
        time.sleep(5)
        result, is_answering = measure_commands(post, engine, 10), engine.is_answering()
    finally:
        run_command("fsfreeze", "--unfreeze", engine.state_directory, check=False)
    print(result, "status answered:", is_answering)
    violations = [] if is_answering else ["GET /v1/status was not answered"]
    if result["lost"] > result["sent"] / 10:
        violations.append(f"{result['lost']} of {result['sent']} commands were lost, 5 to 15 s after the link came up")
    return violations


run_case(run_scenario)
