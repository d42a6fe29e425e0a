#!/usr/bin/env python3
"""A chunked upload that sends a chunk every 0.5 s is closed after 10 s as if it had stalled."""

import sys
import time

from lib.load import create_veth_pair, run_command

post, drone = create_veth_pair()
start_time = time.monotonic()
result = run_command(
    "sh",
    "-c",
    "for index in $(seq 30); do echo line $index; sleep 0.5; done | curl -sS -X POST -T - "
    f"--unix-socket {post.socket_path} http://localhost/v1/outbox/drone/log",
    check=False,
)
print(f"curl_status={result.returncode} duration_s={time.monotonic() - start_time:.1f}", result.stdout, result.stderr)
sys.exit(result.returncode != 0)
