#!/usr/bin/env python3
"""Promise: a confirmed message arrives within its lifetime while its link has spare capacity.

Fault: a drone sends 4 Mbit/s of video over one lossless 20 Mbit/s link with 12 ms of delay. The link's jitter rises
from 3 ms to 12 ms. Bulk then stops although most of the link is idle, and 1 MB of confirmed messages, which needs 1 s,
expires. With --control the link has 12 ms of jitter from the start. The environment may override LOSS, VIDEO_RATE_HZ
and LIFETIME_S.
"""

import os
import sys
import tempfile
import time

from lib.datagrams import DatagramRecorder, Flow
from lib.harness import Fleet, run_test

LOSS, VIDEO_RATE_HZ = float(os.environ.get("LOSS", 0)), float(os.environ.get("VIDEO_RATE_HZ", 450))
LIFETIME_S = int(os.environ.get("LIFETIME_S", 30))
MESSAGE_COUNT, MESSAGE_BYTES, INITIAL_JITTER_MS, JITTER_MS = 20, 50_000, 3, 12


def check_bulk_delivery():
    with Fleet(["drone", "post"]) as fleet, tempfile.TemporaryDirectory() as output_directory:
        drone, post = fleet.nodes.values()
        fleet.add_peering(drone, post)
        drone.bulk_options["lifetime_s"] = LIFETIME_S
        jitter_ms = JITTER_MS if "--control" in sys.argv else INITIAL_JITTER_MS
        fleet.set_link("mesh", drone, post, delay_ms=12, jitter_ms=jitter_ms, loss=LOSS, rate_kbit=20000)
        fleet.start_daemons()
        drone.wait_for_peer(post)
        time.sleep(5)
        flows = [Flow("video", drone, [post], VIDEO_RATE_HZ, 1100), Flow("command", post, [drone])]
        with DatagramRecorder(flows, output_directory):
            time.sleep(3)
            fleet.set_link("mesh", drone, post, jitter_ms=JITTER_MS)
            time.sleep(2)
            results = [drone.post_message(post, "logs", os.urandom(MESSAGE_BYTES)) for _ in range(MESSAGE_COUNT)]
            confirmed_ids = [message_id for status, message_id in results if status == 201]
            if not confirmed_ids:
                raise RuntimeError(f"no message was confirmed: {results}")
            start_time, received_count = time.monotonic(), 0
            while received_count < len(confirmed_ids) and time.monotonic() < start_time + LIFETIME_S + 2:
                received_count += len(post.drain_inbox(drone, "logs", timeout_s=0.2))
            path = drone.request_json("GET", "/v1/peers/post")[1]["paths"][0]
            print(
                f"{received_count} of {len(confirmed_ids)} messages arrived in {time.monotonic() - start_time:.1f} s;",
                {key: path[key] for key in ("send_rate_kbit", "allowed_rate_kbit", "queue_delay_ms")},
            )
    expired_count = len(confirmed_ids) - received_count
    return [f"{expired_count} of {len(confirmed_ids)} confirmed messages expired"] * bool(expired_count)


run_test(check_bulk_delivery)
