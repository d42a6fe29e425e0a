#!/usr/bin/env python3
"""Promise (docs/files.md: "The file appears once"; a rerun of `kestrel send` "skips the files that have arrived").

A vehicle uploads its outbox directory. During an outage the post renames the vehicle, which keeps its key. The files
whose confirmation the outage had cut off appear a second time, and the unfinished file stays in INBOX/.kestrel. A rerun
of a finished `kestrel send` also delivers its file again. --control reloads the post without the rename.
"""

import collections
import json
import os
import time

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

FILE_COUNT = 2000


def run_scenario():
    post, engine = create_pair()
    outbox_directory, inbox_directory = engine.directory / "outbox/post-1", post.state_directory / "inbox"
    outbox_directory.mkdir(0o700, parents=True)
    engine.config["bulk"]["outbox_directory"] = outbox_directory.parent
    engine.run_command(
        "tc", *["qdisc", "add", "dev", "mesh", "root", "tbf", "rate", "20mbit", "burst", "16k", "latency", "50ms"]
    )
    start_hosts(post, engine)
    report_path = engine.directory / "report.pdf"
    report_path.write_bytes(os.urandom(100_000))
    require(engine.run_cli("send", "--to", "post-1", report_path).returncode == 0, "the first kestrel send")

    for index in range(FILE_COUNT):
        (outbox_directory / f"sensor-{index}.log").write_bytes(os.urandom(5000))
    require(wait_until(lambda: len(list(inbox_directory.glob("*/sensor-*"))) >= 30, 20, 0.005), "the first files")
    # The direction toward the vehicle fails first.
    post.run_command("tc", *["qdisc", "add", "dev", "mesh", "root", "pfifo", "limit", "0"])
    time.sleep(1)
    post.run_ip("link set mesh down")
    if not IS_CONTROL:
        post.config["peer"][0]["name"] = "engine-17"
    require(post.reload_daemon(), "reload of the post")
    post.run_command("tc", *["qdisc", "delete", "dev", "mesh", "root"])
    post.run_ip("link set mesh up")
    require(engine.run_cli("wait", "--bulk", "--timeout", "60").returncode == 0, "the outbox was not emptied")

    summary = json.loads(engine.run_cli("--json", "send", "--to", "post-1", report_path).stdout.splitlines()[-1])
    counts = collections.Counter(path.name for path in inbox_directory.glob("engine-*/*"))
    require(len(counts) == FILE_COUNT + 1, f"{len(counts)} different files arrived")
    repeated_names = [name for name, count in counts.items() if count > 1 and name != report_path.name]
    partial_paths = list(inbox_directory.glob(".kestrel/*/*"))
    violations = []
    if repeated_names:
        violations.append(f"{len(repeated_names)} outbox files appeared twice")
    if counts[report_path.name] > 1:
        violations.append(f"the rerun of kestrel send delivered its file again: {summary}")
    if partial_paths:
        violations.append(f"{len(partial_paths)} unfinished files remain in {partial_paths[0].parent.name}")
    return violations


run_case(run_scenario)
