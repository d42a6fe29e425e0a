#!/usr/bin/env python3
"""kestrel send delivers a /proc file as an empty file and exits with 0."""

import sys

from lib.load import create_veth_pair

post, drone = create_veth_pair()
result = post.run_cli("send", "--to", "drone", "/proc/version")
print(f"exit_status={result.returncode}", result.stdout)
sys.exit(
    result.returncode == 0
    and open(f"{drone.state_directory}/inbox/post/version").read() != open("/proc/version").read()
)
