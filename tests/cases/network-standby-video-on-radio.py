#!/usr/bin/env python3
"""Promise: traffic for a shared prefix goes to the first post until another has a better path.

Fault: the drone reaches post-1 only by radio, which never carries video, and post-2 by satellite, which does. Both
rank as "reachable without a fast path", so the video stays with post-1 and none arrives. With --control, post-1 has
no link at all.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe, Radio

ANYCAST_ADDRESS = "10.98.0.1"


def test_video_to_standby():
    with NetworkFleet(["drone", "post-1", "post-2"], media=["satellite"]) as fleet:
        drone, *posts = fleet.nodes.values()
        for post in posts:
            post.extra_addresses = [ANYCAST_ADDRESS]
            fleet.add_peering(drone, post)
        Radio("radio", [drone, posts[0]], loss=1 if IS_CONTROL else 0)
        fleet.set_link("satellite", drone, posts[1], delay_ms=300, rate_kbit=2000)
        fleet.start_daemons()
        time.sleep(8)
        video = Probe("video", drone, posts, ANYCAST_ADDRESS, 1000).start_stream(30)
        time.sleep(5)
        summary = video.measure_period(15)
        print(summary, {post.name: drone.list_paths(post) for post in posts})
    return (
        []
        if summary["delivered_count"] >= 0.9 * summary["sent_count"]
        else [
            f"{summary['delivered_count']} of {summary['sent_count']} video "
            f"packets arrived, although post-2 can carry them"
        ]
    )


run_test(test_video_to_standby)
