#!/usr/bin/env python3
"""1,024 streams with one delivered, unread message each block file transfer, and the status has no alert."""

import sys

from lib.load import WORK_DIRECTORY, CommandFlow, create_veth_pair

post, drone = create_veth_pair()
flow = CommandFlow(post, drone)
for index in range(1024):
    post.send_request("POST", f"/v1/outbox/drone/stream-{index}", b"x")
with open(f"{WORK_DIRECTORY}/data", "w") as data_file:
    data_file.write("x")
result = post.run_cli("send", "--timeout", "12", "--to", "drone", f"{WORK_DIRECTORY}/data")
status = post.get_status()
print(
    f"exit_status={result.returncode} alerts={status['alerts']} P3={status['promises'][2]['state']}",
    result.stdout,
    result.stderr,
    flow.stop_flow(),
)
sys.exit(result.returncode != 0 and not status["alerts"])
