#!/usr/bin/env python3
"""Promise (CHANGELOG.md: "No retry ... makes a second copy"; docs/bulk.md: "The receiver discards it if the
first copy did arrive").

Under 0.1.0 two messages arrive just as the sender stops, and the reader acknowledges the first. They expire at the
sender, which is upgraded, and they are retried before the receiver is upgraded. The first message arrives again. It
depends on a race, which about 1 pair in 6 loses unaided (--no-delay). By default strace delays the sender's statfs
calls by 20 ms, as a slow disk delays the store's thread. 5 pairs run in turn. --control runs the newest code from
the start. PREVIOUS_BIN_DIRECTORY must hold the programs of 0.1.0.
"""

import json
import os
import shutil
import signal
import sys
import time
from pathlib import Path

from lib.load import KESTRELD, mount_tmpfs, run_command, wait_until
from lib_operator import IS_CONTROL, create_pair, enter_private_mount_namespace, require, run_case, start_hosts


def run_upgrade():
    post, engine = create_pair()
    enter_private_mount_namespace()
    mount_tmpfs(post.state_directory, "size=32m,mode=700")
    if not IS_CONTROL:
        post.daemon_path = engine.daemon_path = Path(os.environ["PREVIOUS_BIN_DIRECTORY"], "kestreld").resolve()
    engine.config["bulk"]["lifetime_s"] = 4
    start_hosts(post, engine)
    time.sleep(2)
    # The pause only ensures that the sender stops before the Ack, as it would on a link with a long round trip.
    post.process.send_signal(signal.SIGSTOP)
    message_ids = [engine.post_message("post-1", "logs", b"record") for _ in range(2)]
    time.sleep(0.1)
    engine.stop_daemon()
    post.process.send_signal(signal.SIGCONT)
    require(wait_until(lambda: post.get_bulk_counts()["inbox"] == 2, 3), "the messages did not arrive")
    require(post.drain_inbox("engine-7", "logs", 1, 1)[0][0] == message_ids[0], "the first read differs")
    post.stop_daemon()
    time.sleep(4)

    engine.config["bulk"]["lifetime_s"] = 600
    post.daemon_path = engine.daemon_path = KESTRELD
    if "--no-delay" not in sys.argv:
        engine.command_prefix = [
            "strace",
            "-D",
            "-f",
            "--seccomp-bpf",
            "-o",
            "/dev/null",
            "-e",
            "trace=fstatfs,statfs",
            "-e",
            "inject=fstatfs,statfs:delay_exit=20ms",
        ]
    engine.start_daemon()
    require(json.loads(engine.run_cli("--json", "bulk", "retry").stdout)["count"] == 2, "2 messages were not retried")
    time.sleep(3)
    start_hosts(post)
    time.sleep(2)
    messages = post.drain_inbox("engine-7", "logs", 2)
    require(message_ids[1] in [item[0] for item in messages], "the second message did not arrive")
    for host in (post, engine):
        host.stop_daemon()
    run_command("umount", post.state_directory)
    for host in (post, engine):
        shutil.rmtree(host.directory)
    return [
        f"{message_id} arrived again, Kestrel-Possible-Repeat={headers['Kestrel-Possible-Repeat']}"
        for message_id, _, headers in messages
        if message_id == message_ids[0]
    ]


run_case(lambda: [violation for _ in range(5) for violation in run_upgrade()])
