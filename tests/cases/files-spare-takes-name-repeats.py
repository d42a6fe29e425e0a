#!/usr/bin/env python3
"""Promise (docs/files.md): "The file appears once". A transfer resumes, and a rerun "skips the files that have
arrived".

Fault: the node of engine-7 fails during `kestrel send`. A spare node, which the post lists as a peer and has never
heard from, takes its name and its data disk. The rerun delivers the arrived files again, sends the unfinished file
from its start, and leaves the old unfinished file in the inbox. --control never lists the spare as a peer of the
post.
"""

import os
import shutil
import signal
import subprocess

from lib.load import KESTREL, wait_until
from lib_operator import IS_CONTROL, Host, create_pair, require, run_case, start_hosts

FILE_COUNT = 5
LARGE_FILE_BYTES = 20 << 20


def run_scenario():
    post, engine = create_pair()
    spare = Host("spare", 9)
    if not IS_CONTROL:
        post.add_peer(spare, {"mesh": "10.100.0.9"})
    flight, inbox = engine.directory / "flight", post.state_directory / "inbox"
    flight.mkdir()
    for index in range(FILE_COUNT):
        (flight / f"{index}.log").write_bytes(os.urandom(1000))
    (flight / "video.bin").write_bytes(os.urandom(LARGE_FILE_BYTES))

    def list_partial_files():
        return [path for path in inbox.glob(".kestrel/*/*") if path.stat().st_size > 1 << 20]

    engine.run_command(
        *["tc", "qdisc", "add", "dev", "mesh", "root", "tbf", "rate", "20mbit", "burst", "32k", "latency", "50ms"]
    )
    post.start_daemon()
    start_hosts(engine)
    command = [KESTREL, "--socket", engine.socket_path, "send", "--to", "post-1", flight]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        is_ready = wait_until(lambda: len(list(inbox.rglob("*.log"))) == FILE_COUNT and list_partial_files(), 20)
        process.kill()
    require(is_ready, "the small files and a part of the large one did not arrive")
    engine.stop_daemon(signal.SIGKILL)
    engine.run_command(*["tc", "qdisc", "delete", "dev", "mesh", "root"])
    for path in list(inbox.rglob("*.log")):
        path.unlink()

    shutil.rmtree(engine.state_directory / "bulk")
    shutil.copy(spare.directory / "private.key", engine.directory / "private.key")
    post.config["peer"] = [{**post.config["peer"][0], "public_key": spare.public_key}]
    require(post.reload_daemon(), "reload of the post")
    start_hosts(engine)
    result = engine.run_cli("--json", "send", "--to", "post-1", "--timeout", "25", flight)
    require(result.returncode == 0, f"rerun: {result}")
    print(result.stdout.splitlines()[-1])
    violations = []
    if repeated_paths := list(inbox.rglob("*.log")):
        violations.append(f"{len(repeated_paths)} of {FILE_COUNT} files appeared a second time")
    if partial_paths := list_partial_files():
        violations.append(f"the unfinished file {partial_paths[0].relative_to(inbox)} was not resumed, and stays")
    return violations


run_case(run_scenario)
