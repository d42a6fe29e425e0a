#!/usr/bin/env python3
"""While a fast link is alive, 99.9% of commands arrive within 80 ms. docs/field-network.md, A standby post: a class
"stays with that one until it fails in turn, across reloads too".

A drone sends commands to the shared address of two posts, each 45 ms away on a lossless link. A reload renames the
post in use. At most 2 commands may be lost. With --satellite the posts are 300 ms away, and the commands must stay
with the post in use. --control reloads the unchanged file.
"""

import signal
import sys
import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

SHARED_ADDRESS, IS_SATELLITE = "10.98.0.1", "--satellite" in sys.argv


def test_rename():
    with NetworkFleet(["drone", "post-1", "post-2"], media=["lte"]) as fleet:
        drone, *posts = fleet.nodes.values()
        for post in posts:
            post.extra_addresses = [SHARED_ADDRESS]
            fleet.add_peering(drone, post)
            fleet.set_link("lte", drone, post, delay_ms=300 if IS_SATELLITE else 45)
        fleet.start_daemons()
        for post in posts:
            drone.wait_for_peer(post)
        time.sleep(3)
        commands = Probe("command", drone, posts, SHARED_ADDRESS).start_stream(50)
        time.sleep(3)
        summary = commands.measure_period(2)
        assert summary["delivered_count"] == summary["sent_count"], summary
        (active_name,) = summary["receiver_counts"]
        start_time, config_path = time.time(), drone.directory / "kestrel.toml"
        if not IS_CONTROL:
            config_path.write_text(config_path.read_text().replace(f'"{active_name}"', '"post-north"'))
        drone.process.send_signal(signal.SIGHUP)
        time.sleep(6)
        print(summary := commands.summarize_period(start_time, start_time + 5))
    violations = []
    if (lost_count := summary["sent_count"] - summary["delivered_count"]) > 2:
        violations.append(f"{lost_count} commands were lost, with a gap of {summary['max_gap_s']} s")
    if IS_SATELLITE and list(summary["receiver_counts"]) != [active_name]:
        violations.append(f"the commands left {active_name}: {summary['receiver_counts']}")
    return violations


run_test(test_rename)
