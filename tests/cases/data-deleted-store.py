#!/usr/bin/env python3
"""After the store directory is deleted, the running daemon answers 201 for a message that a restart loses."""

import shutil
import sys
import time

from lib.load import create_veth_pair, start_daemons

post, drone = create_veth_pair()
drone.stop_daemon()
shutil.rmtree(f"{post.state_directory}/bulk")
time.sleep(3)
post_status = post.send_request("POST", "/v1/outbox/drone/log", b"message")[0]
post.stop_daemon()
start_daemons(post, drone)
inbox_status = drone.send_request("GET", "/v1/inbox/post/log?timeout_ms=5000")[0]
print(f"post_status={post_status} inbox_status={inbox_status}")
sys.exit(post_status == 201 and inbox_status != 200)
