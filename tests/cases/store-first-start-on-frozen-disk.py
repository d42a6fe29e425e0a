#!/usr/bin/env python3
"""Promise (docs/bulk.md): live traffic needs no disk.

The daemon starts for the first time while writes to its state directory block. --control does not freeze the file
system.
"""

import time

from lib.load import CLEANUP_STACK, KESTRELD, run_command
from lib_operator import IS_CONTROL, create_pair, enter_private_mount_namespace, measure_commands, run_case


def run_scenario():
    enter_private_mount_namespace()
    post, engine = create_pair()
    image_path = engine.directory / "disk.img"
    run_command("truncate", "--size", "256M", image_path)
    run_command("mkfs.ext4", "-q", image_path)
    run_command("mount", "-o", "loop", image_path, engine.state_directory)
    CLEANUP_STACK.callback(run_command, "umount", "--lazy", engine.state_directory, check=False)
    post.start_daemon()
    engine.write_config()
    try:
        if not IS_CONTROL:
            run_command("fsfreeze", "--freeze", engine.state_directory)
        with open(engine.log_path, "a") as log_file:
            engine.process = engine.start_process(KESTRELD, "--config", engine.config_path, stderr=log_file)
        time.sleep(2)
        result = measure_commands(post, engine, 2)
    finally:
        run_command("fsfreeze", "--unfreeze", engine.state_directory, check=False)
    print(result)
    if result["lost"] <= result["sent"] / 10:
        return []
    return [f"{result['lost']} of {result['sent']} commands were lost, 2 to 4 s after the start"]


run_case(run_scenario)
