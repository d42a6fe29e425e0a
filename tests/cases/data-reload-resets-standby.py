#!/usr/bin/env python3
"""After a failover, traffic must stay with the standby post "until it fails in turn" (docs/field-network.md)."""

import time

from lib.datagrams import DatagramRecorder, Flow, load_datagrams, summarize_flow
from lib.harness import Fleet, run_test

ANYCAST_ADDRESS = "10.98.0.1"


def test_standby_after_reload():
    with Fleet(["drone", "post-1", "post-2"]) as fleet:
        drone, *posts = fleet.nodes.values()
        for post in posts:
            post.extra_addresses = [ANYCAST_ADDRESS]
            fleet.add_peering(drone, post)
            fleet.set_link("mesh", drone, post, delay_ms=20)
        fleet.start_daemons()
        time.sleep(3)
        periods = {}
        actions = {
            "initial": lambda: None,
            "post-1 killed": posts[0].kill_daemon,
            "post-1 restarted": posts[0].start_daemon,
            "unchanged reload on the drone": drone.reload_daemon,
        }
        with DatagramRecorder([Flow("command", drone, posts, address=ANYCAST_ADDRESS)], fleet.directory):
            for name, action in actions.items():
                start_time = time.monotonic()
                action()
                time.sleep(5)
                periods[name] = (start_time, time.monotonic() - 0.1)
        record = load_datagrams(fleet.directory)
    summaries = {name: summarize_flow(0, *record, *period) for name, period in periods.items()}
    for name, summary in summaries.items():
        print(name, summary)
    receivers = summaries["unchanged reload on the drone"]["receivers"]
    return [] if receivers == ["post-2"] else [f"after the reload, commands reached {receivers}; expected only post-2"]


run_test(test_standby_after_reload)
