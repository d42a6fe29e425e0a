#!/usr/bin/env python3
"""Promise: a path that has been dead for 1 s is also probed from the alternate port, and then moves.

Fault: a firewall starts to drop the post's packets to the vehicle's port 7470, and still passes the vehicle's. The
vehicle sends each alternate-port probe in the same pass as a ping, which has the next packet number and leaves
first. The post takes a source address only from the newest frame, so it never challenges the alternate port, and no
command arrives. With --control, the firewall drops both directions.
"""

import time

from lib.harness import run_command, run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

RULE = "table ip test { chain %s { type filter hook %s priority 0; udp %s 7470 drop; }; }"


def test_commands_after_inbound_block():
    with NetworkFleet(["post", "engine"], media=["lte"]) as fleet:
        post, engine = fleet.nodes.values()
        fleet.add_all_peerings()
        post.learned_paths.add((engine.name, "lte"))
        fleet.set_link("lte", post, engine, delay_ms=20, rate_kbit=10000)
        fleet.start_daemons()
        post.wait_for_peer(engine)
        commands = Probe("command", post, [engine]).start_stream(50)
        time.sleep(4)
        for hook, field in [("input", "dport")] + [("output", "sport")] * IS_CONTROL:
            run_command("ip", "netns", "exec", engine.namespace, "nft", "--file", "-", input=RULE % (hook, hook, field))
        start_time = time.time()
        time.sleep(46)
        summary = commands.summarize_period(start_time, start_time + 45)
        print(summary, [(path["endpoint"], path["state"]) for path in post.get_peer_status(engine)["paths"]])
    return (
        []
        if summary["max_gap_s"] < 10
        else [
            f"no command arrived for {summary['max_gap_s']} s, although the alternate port was open in both directions"
        ]
    )


run_test(test_commands_after_inbound_block)
