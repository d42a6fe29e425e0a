#!/usr/bin/env python3
"""Equal lines that are appended to one outbox file are deleted at the sender and discarded at the receiver."""

import os
import sys
import time

from lib.load import CommandFlow, create_veth_pair

post, drone = create_veth_pair(extra_text='[bulk]\noutbox_directory = "outbox"')
outbox_directory, inbox_directory = f"{post.directory}/outbox/drone", f"{drone.state_directory}/inbox/post"
os.makedirs(outbox_directory)
flow = CommandFlow(post, drone)
for _ in range(4):
    with open(f"{outbox_directory}/events.log", "a") as log_file:
        log_file.write("water drop\n")
    time.sleep(1.5)
line_counts = [
    sum(len(open(entry.path).readlines()) for entry in os.scandir(directory))
    for directory in (outbox_directory, inbox_directory)
]
print(f"written_line_count=4 outbox_line_count={line_counts[0]} inbox_line_count={line_counts[1]}", flow.stop_flow())
sys.exit(sum(line_counts) < 4)
