#!/usr/bin/env python3
"""While the store's disk stalls, one client that times out and repeats its post makes the daemon hold 64 bodies.

Promise: request bodies use at most 8 MiB of memory in total, and further uploads wait their turn.
Fault: the file system of the store is frozen. One client posts 4 MiB with one Idempotency-Key, closes its connection
after a timeout of 0.25 s, and repeats. The close releases the reservation, but a worker thread keeps the body.
With --control the file system is not frozen.
"""

import os

from lib.load import CLEANUP_STACK, LIBC, WORK_DIRECTORY, create_veth_pair, run_command, start_daemons
from lib_guards import IS_CONTROL, run_case

CLONE_NEWNS = 0x20000
ATTEMPT_COUNT = 70
MAX_GROWTH_MIB = 64  # Eight times the limit, which leaves room for the store's own buffers.


def check_memory():
    assert LIBC.unshare(CLONE_NEWNS) == 0
    run_command("mount", "--make-rprivate", "/")
    post, drone = create_veth_pair(start=False)
    image = f"{WORK_DIRECTORY}/disk.img"
    run_command("truncate", "--size", "1G", image)
    run_command("mkfs.ext4", "-q", image)
    run_command("mount", "-o", "loop", image, drone.state_directory)
    CLEANUP_STACK.callback(run_command, "umount", "--lazy", drone.state_directory, check=False)
    start_daemons(drone)
    assert drone.send_request("POST", "/v1/outbox/post/logs", b"first")[0] == 201
    initial_mib, payload, timeout_count = drone.get_usage()["rss_mib"], os.urandom(4 << 20), 0
    if not IS_CONTROL:
        assert os.path.ismount(drone.state_directory)
        CLEANUP_STACK.callback(run_command, "fsfreeze", "--unfreeze", drone.state_directory, check=False)
        run_command("fsfreeze", "--freeze", drone.state_directory)
    for _ in range(ATTEMPT_COUNT):
        try:
            drone.send_request("POST", "/v1/outbox/post/logs", payload, {"Idempotency-Key": "log-1"}, timeout_s=0.25)
        except OSError:
            timeout_count += 1
    peak_mib = drone.get_usage()["peak_mib"]
    print(f"timeout_count={timeout_count} initial_mib={initial_mib} peak_mib={peak_mib}")
    return (
        [f"resident memory rose from {initial_mib} to {peak_mib} MiB"]
        if peak_mib - initial_mib > MAX_GROWTH_MIB
        else []
    )


run_case(check_memory)
