#!/usr/bin/env python3
"""Promise: a path is learned from the peer's packets, and commands resume within 3 s of a restart.

Fault: two drones list a multipoint radio, and the post learns the paths. After the post restarts, it sends no "unknown
session" hint on that radio, and a drone starts a handshake only after 60 s of silence. No command passes in either
direction for a minute. With --control, the post lists the paths too.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe, Radio


def test_restart_on_multipoint_radio():
    with NetworkFleet(["post", "drone-1", "drone-2"]) as fleet:
        post, *drones = fleet.nodes.values()
        Radio("radio", [post, *drones])
        for drone in drones:
            fleet.add_peering(post, drone)
            if not IS_CONTROL:
                post.learned_paths.add((drone.name, "radio"))
        fleet.start_daemons()
        post.wait_for_peer(drones[0])
        probes = {"uplink": Probe("command", post, drones[:1]), "downlink": Probe("command", drones[0], [post])}
        for probe in probes.values():
            probe.start_stream(10)
        time.sleep(4)
        before = probes["uplink"].measure_period(3)
        if before["delivered_count"] < 0.9 * before["sent_count"]:
            raise RuntimeError(f"commands do not arrive before the restart: {before}")
        start_time = time.time()
        post.kill_daemon()
        post.start_daemon()
        time.sleep(15 if IS_CONTROL else 70)
        summaries = {name: probe.summarize_period(start_time, time.time() - 1) for name, probe in probes.items()}
    print(summaries)
    return [
        f"no {name} command arrived for {summary['max_gap_s']} s after the post restarted"
        for name, summary in summaries.items()
        if summary["max_gap_s"] > 5
    ]


run_test(test_restart_on_multipoint_radio)
