#!/usr/bin/env python3
"""`kestrel send` exits with 0 only when the peer has every file and the files still have those contents.

A logger appends to a small file after the post has confirmed it, about 8 s before the command finishes a larger file.
--control appends nothing.
"""

import json
import os

from lib_certified_store import IS_CONTROL, require, run_case


def run_scenario(fleet):
    post, sender = fleet.add_node("post-1", "post"), fleet.add_node("drone-1", "drone")
    sender.limit_rate(2000)
    for node in (post, sender):
        node.start_daemon()
    sender.wait_for_peers(post)
    directory = sender.directory / "flight"
    directory.mkdir()
    (directory / "events.log").write_text("takeoff\n")
    (directory / "video.bin").write_bytes(os.urandom(2_000_000))
    command = sender.start_cli("--json", "send", "--to", post.name, "--timeout", 60, directory)
    event = next(event for event in map(json.loads, command.stdout) if event["event"] == "file")
    require(event["name"] == "flight/events.log", f"the first file was {event['name']}")
    if not IS_CONTROL:
        with open(directory / "events.log", "a") as log_file:
            log_file.write("landing\n")
    print(command.stdout.read().splitlines()[-1])
    received_text = (post.inbox_directory / sender.name / "flight" / "events.log").read_text()
    source_text = (directory / "events.log").read_text()
    if command.wait() == 0 and received_text != source_text:
        return [f"the command exited with 0, but the source has {source_text!r} and the post {received_text!r}"]
    return []


run_case(run_scenario)
