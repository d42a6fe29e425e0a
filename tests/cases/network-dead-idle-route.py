#!/usr/bin/env python3
"""Promise: a node without an adequate direct path finds a route, and losing one of two relays misses no command.

Fault: the relay of an idle route is switched off. Both ends mark their own paths to it dead within seconds, but the
route stays `alive` until its next probe, up to 4 minutes later, so no search starts. A command 15 s later goes into
the dead route and is lost, although a second relay has been connected throughout. With --control, the unused relay
is switched off.
"""

import time

from lib.harness import run_test, wait_until
from lib_network import IS_CONTROL, NetworkFleet, Probe


def test_command_after_relay_loss():
    with NetworkFleet(["post", "engine-1", "engine-2", "drone"]) as fleet:
        post, *relays, drone = fleet.nodes.values()
        fleet.add_all_peerings()
        for node in (post, drone):
            fleet.set_link("mesh", node, relays[0], delay_ms=5)
        fleet.start_daemons()
        wait_until(lambda: post.has_live_route(drone), 15, "route from post to drone")
        for node in (post, drone):
            fleet.set_link("mesh", node, relays[1], delay_ms=5)
            node.wait_for_peer(relays[1])
        time.sleep(3)
        relays[1 if IS_CONTROL else 0].kill_daemon()
        time.sleep(15)
        print("to the drone:", post.list_paths(drone), "to the relays:", [post.list_paths(relay) for relay in relays])
        commands = Probe("command", post, [drone])
        commands.send_datagram()
        time.sleep(3)
        summary = commands.summarize_period()
        print(summary, post.list_paths(drone))
    return [] if summary["delivered_count"] == 1 else ["a command was lost 15 s after one of two relays stopped"]


run_test(test_command_after_relay_loss)
