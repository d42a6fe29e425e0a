#!/usr/bin/env python3
"""Promise: a confirmed message arrives within its lifetime on a steady route with spare capacity.

Fault: seven drones send 0.5 Mbit/s of video to the post through a relay. Each hop is steady: 20 Mbit/s or more, 12
ms of delay, 3 ms of jitter and 10% loss. The post's daemon restarts, and 3 s later each drone posts 1 MB, which
usually arrives in 2 s. On a random drone the new path shows a queue of about 3 ms that does not exist, bulk nearly
stops, and messages expire. The test repeats the restart up to ROUND_COUNT times. With --control the hops have no
jitter.
"""

import os
import tempfile
import time

from lib.datagrams import DatagramRecorder, Flow
from lib.harness import Fleet, run_test, wait_until
from lib_store import IS_CONTROL, get_message_count, map_parallel

DRONE_COUNT, LIFETIME_S, MESSAGE_COUNT, MESSAGE_BYTES = 7, 15, 10, 100_000
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 10))
HOP = {"delay_ms": 12, "jitter_ms": 0 if IS_CONTROL else 3, "loss": 0.1}


def upload_messages(drone, post):
    """Returns (duration in seconds, expired count, the route's queue delay in ms)."""
    start_time = time.monotonic()
    for _ in range(MESSAGE_COUNT):
        drone.post_message(post, "logs", bytes(MESSAGE_BYTES))
    wait_until(lambda: time.sleep(0.4) or get_message_count(drone, "stored") == 0, LIFETIME_S + 10, "upload")
    paths = drone.request_json("GET", "/v1/peers/post")[1]["paths"]
    queue_delay_ms = max(path["queue_delay_ms"] for path in paths)
    return round(time.monotonic() - start_time, 1), get_message_count(drone, "expired"), queue_delay_ms


def check_uploads():
    with Fleet(["relay", "post"] + [f"drone{index}" for index in range(DRONE_COUNT)], disk_mib=128) as fleet:
        relay, post, *drones = fleet.nodes.values()
        relay.node_options["relay"] = True
        fleet.add_peering(relay, post)
        fleet.set_link("mesh", relay, post, rate_kbit=400_000, **HOP)
        for drone in drones:
            drone.bulk_options["lifetime_s"] = LIFETIME_S
            fleet.add_peering(drone, relay)
            fleet.add_peering(drone, post)
            fleet.set_link("mesh", drone, relay, rate_kbit=20_000, **HOP)
        fleet.start_daemons()
        time.sleep(8)
        flows = [Flow("video", drone, [post], 60, 1100) for drone in drones]
        with tempfile.TemporaryDirectory() as output_directory, DatagramRecorder(flows, output_directory):
            for _ in range(ROUND_COUNT):
                post.kill_daemon()
                for drone in drones:
                    drone.post_message(post, "logs", bytes(20_000))
                post.start_daemon()
                time.sleep(3)
                results = sorted(map_parallel(lambda drone: upload_messages(drone, post), drones))
                print(f"(seconds, expired, queue ms): median {results[len(results) // 2]}, slowest {results[-1]}")
                if expired_count := sum(count for _, count, _ in results):
                    return [f"{expired_count} confirmed messages expired"]
                map_parallel(lambda drone: post.drain_inbox(drone, "logs", 0.05), drones)
    return []


run_test(check_uploads)
