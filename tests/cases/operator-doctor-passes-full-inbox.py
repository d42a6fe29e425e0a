#!/usr/bin/env python3
"""Promise (docs/operation.md, Doctor): it finds a "full file system", and "an inbox or outbox directory to which the
running daemon cannot write".

Fault: the post's inbox_directory is on a disk of its own, which another program has filled. No file arrives. On the
post, `doctor` has no finding and the status has no alert. --control leaves the disk empty.
"""

import contextlib
import os

from lib.load import KESTREL, mount_tmpfs
from lib_operator import IS_CONTROL, create_pair, enter_private_mount_namespace, run_case, start_hosts


def run_scenario():
    enter_private_mount_namespace()
    post, engine = create_pair()
    disk, outbox = post.directory / "disk", engine.directory / "outbox/post-1"
    mount_tmpfs(disk, "size=128m")
    outbox.mkdir(parents=True)
    post.config["bulk"]["inbox_directory"] = disk / "inbox"
    engine.config["bulk"]["outbox_directory"] = outbox.parent
    start_hosts(post, engine)
    if not IS_CONTROL:
        with contextlib.suppress(OSError):
            (disk / "recording").write_bytes(b"x" * (129 << 20))
    (outbox / "sensor.log").write_bytes(os.urandom(100_000))
    result = engine.run_cli("wait", "--bulk", "--timeout", "15")
    print(f"wait --bulk: {result.returncode} {result.stderr}")
    print(post.run_command(KESTREL, "doctor", post.config_path, check=False).stdout)
    for host in (post, engine):
        print(host.name, host.run_doctor(), host.get_status()["alerts"], host.get_promise("P3"))
    if result.returncode != 0 and not post.run_doctor()[1]:
        return ["no file can be received, and the receiver's doctor has no finding"]
    return []


run_case(run_scenario)
