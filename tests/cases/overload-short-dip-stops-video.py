#!/usr/bin/env python3
"""Promise: video flows while its links have the capacity for it.

Fault: a drone sends 0.9 Mbit/s of video through a relay (20 Mbit/s hops, 12 ms, 10% loss). The first hop's rate
dips to 200 kbit/s for 0.15 s, three times. After a dip, no video may arrive for several seconds. Four separate
crews run at once. --control leaves the dips out. --strict permits a gap of 1.5 s in place of 5 s.
"""

import sys
import tempfile
import time

from lib.datagrams import DatagramRecorder, Flow, load_datagrams, summarize_flow
from lib.harness import Fleet, run_test
from lib_record import IS_CONTROL

CREW_COUNT = 4
MAX_GAP_S = 1.5 if "--strict" in sys.argv else 5


def check_video_gaps():
    names = [f"{role}{index}" for index in range(CREW_COUNT) for role in ("drone", "relay", "post")]
    with Fleet(names, disk_mib=32) as fleet, tempfile.TemporaryDirectory() as output_directory:
        crews = [[fleet.nodes[name] for name in names[index : index + 3]] for index in range(0, len(names), 3)]
        for drone, relay, post in crews:
            relay.node_options["relay"] = True
            fleet.add_peering(drone, post)
            for node in (drone, post):
                fleet.add_peering(node, relay)
                fleet.set_link("mesh", node, relay, delay_ms=12, jitter_ms=3, loss=0.1, rate_kbit=20000)
        fleet.start_daemons()
        for drone, _, post in crews:
            drone.wait_for_peer(post)
        time.sleep(2)
        with DatagramRecorder([Flow("video", drone, [post], 100, 1100) for drone, _, post in crews], output_directory):
            time.sleep(5)
            start_time = time.monotonic()
            for rate_kbit, duration_s in [(20000 if IS_CONTROL else 200, 0.15), (20000, 11)] * 3:
                for drone, relay, _ in crews:
                    fleet.set_link("mesh", drone, relay, rate_kbit=rate_kbit)
                time.sleep(duration_s)
        record = load_datagrams(output_directory)
    gaps_s = [summarize_flow(index, *record, start_time)["max_gap_s"] for index in range(CREW_COUNT)]
    print("longest gaps in seconds:", gaps_s)
    return [f"no video for {gap_s} s" for gap_s in gaps_s if gap_s > MAX_GAP_S]


run_test(check_video_gaps)
