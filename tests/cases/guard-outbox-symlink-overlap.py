#!/usr/bin/env python3
"""`kestrel check` accepts an outbox that is the inbox under another path. Each received file is sent back and deleted.

Promise: the inbox and outbox directories must not overlap.
Fault: state_directory is a symbolic link to a data disk, and outbox_directory names the default inbox by its real
path. The check compares only the text of the paths. With --control the outbox is a directory beside the inbox.
"""

import os
from pathlib import Path

from lib.load import KESTREL, WORK_DIRECTORY, create_veth_pair, run_command, start_daemons, wait_until
from lib_guards import IS_CONTROL, run_case


def check_overlap():
    post, drone = create_veth_pair(start=False)
    data_directory = Path(WORK_DIRECTORY, "data")
    os.rename(post.state_directory, data_directory)
    os.symlink(data_directory, post.state_directory)
    outbox = data_directory / ("outbox" if IS_CONTROL else "inbox")
    post.write_config(drone, extra_text=f'[bulk]\noutbox_directory = "{outbox}"')
    if run_command(KESTREL, "check", post.config_path, check=False).returncode != 0:
        assert not IS_CONTROL, "kestrel check refused the control configuration"
        return []
    start_daemons(post, drone)
    source = Path(WORK_DIRECTORY, "report.txt")
    source.write_text("report")
    assert drone.run_cli("send", "--to", "post", "--timeout", "20", source).returncode == 0
    received = data_directory / "inbox" / "drone" / source.name
    is_deleted = wait_until(lambda: not received.exists(), 5)
    doctor_status = post.run_command(KESTREL, "doctor", post.config_path, check=False).returncode
    print(f"check_status=0 doctor_status={doctor_status} is_deleted={is_deleted}")
    return ["the confirmed file was deleted from the inbox"] if is_deleted else []


run_case(check_overlap)
