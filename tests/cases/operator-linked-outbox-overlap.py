#!/usr/bin/env python3
"""Promise: the inbox and the outbox must not overlap, and a received file stays in the inbox.

Fault: the state directory is a symbolic link to a data disk, and outbox_directory names the default inbox by its real
path. `kestrel check` and doctor accept the file. Each received file is sent back and deleted from the inbox, after
`kestrel send` has exited with 0. --control names the same directory through the link, which the check refuses.
"""

import os
import time

from lib.load import KESTREL, run_command
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    data_directory = post.state_directory.rename(post.directory / "data")
    post.state_directory.symlink_to(data_directory)
    post.config["bulk"]["outbox_directory"] = (post.state_directory if IS_CONTROL else data_directory) / "inbox"
    post.write_config()
    result = run_command(KESTREL, "check", post.config_path, check=False)
    if result.returncode != 0 or not post.start_daemon(must_start=False):
        print("the file was refused:", result.stderr.strip())
        return []
    start_hosts(engine)
    print("doctor:", post.run_doctor())
    source_path = engine.directory / "flight.log"
    source_path.write_bytes(os.urandom(100_000))
    require(engine.run_cli("send", "--timeout", "20", "--to", "post-1", source_path).returncode == 0, "send failed")
    time.sleep(5)
    if (data_directory / "inbox" / "engine-7" / "flight.log").exists():
        return []
    is_returned = (engine.state_directory / "inbox" / "post-1" / "flight.log").exists()
    return [f"the confirmed file was deleted from the post's inbox; returned to the sender: {is_returned}"]


run_case(run_scenario)
