#!/usr/bin/env python3
"""`kestrel send` must deliver every file through a wipe of the receiver, or exit with 1.

The post's disk is replaced while the command is running and has delivered a third of the files.
--control restarts the post's daemon on its intact disk.
"""

import os
import subprocess

from lib.harness import run_test, wait_until
from lib_certified_record import IS_CONTROL, Fleet

FILE_COUNT, FILE_SIZE = 30, 200_000


def check_transfer():
    with Fleet(["post-1", "crew-1"], disk_mib=128) as fleet:
        post, sender = fleet.nodes.values()
        fleet.connect_all("mesh", delay_ms=5, rate_kbit=4000)
        fleet.write_configs()
        fleet.start_daemons()
        sender.wait_for_peer(post)
        source_directory = sender.directory / "flight"
        source_directory.mkdir()
        for index in range(FILE_COUNT):
            (source_directory / f"{index}.log").write_bytes(os.urandom(FILE_SIZE))

        def count_files():
            return len(list(post.inbox.glob("crew-1/flight/*")))

        command = sender.get_cli_command("send", "--to", post.name, "--timeout", 80, source_directory)
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            wait_until(lambda: count_files() >= FILE_COUNT // 3, 30, "the first files")
            post.kill_daemon()
            if not IS_CONTROL:
                post.wipe_disk()
            post.start_daemon()
            last_line = process.communicate()[0].strip().splitlines()[-1]
        print(f"exit status {process.returncode}: {last_line}")
        if process.returncode == 0 and count_files() < FILE_COUNT:
            return [f"the command succeeded, but the inbox has {count_files()} of {FILE_COUNT} files"]
        if process.returncode != 0 and IS_CONTROL:
            raise RuntimeError("the command failed without a wipe")
        return []


run_test(check_transfer)
