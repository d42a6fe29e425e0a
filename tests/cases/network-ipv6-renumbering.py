#!/usr/bin/env python3
"""Promise: after a peer's address changes, the path moves to the new endpoint.

Fault: a vehicle gets a new IPv6 prefix twice. As with SLAAC, each old address stays on the interface as deprecated, and
the network no longer carries it. Each socket keeps sending from the address on which the post last reached it. The
alternate port hides the first change, and after the second no command reaches the vehicle. With --control, the old
addresses are deleted.
"""

import time

from lib.harness import run_command, run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

LINK_TABLE = '[[link]]\nname = "lte"\ntype = "udp"\ninterface = "wwan0"\n'
SOURCE_FILTER = "table ip6 test { chain input { type filter hook input priority 0; ip6 saddr %s/64 drop; }; }"


def run_ip_commands(node, *commands):
    run_command("ip", "-n", node.namespace, "-batch", "-", input="\n".join(commands))


def test_commands_after_renumbering():
    with NetworkFleet(["post", "engine"], media=[]) as fleet:
        post, engine = fleet.nodes.values()
        fleet.add_all_peerings()
        run_ip_commands(
            post,
            f"link add wwan0 type veth peer name wwan0 netns {engine.namespace}",
            "address add fd00::1/128 dev wwan0 nodad",
            "address add fe80::1/64 dev wwan0 nodad",
            "link set wwan0 up",
            "route add fd01::/64 via fe80::2 dev wwan0",
        )
        run_ip_commands(
            engine,
            "address add fd01::2/64 dev wwan0 nodad",
            "address add fe80::2/64 dev wwan0 nodad",
            "link set wwan0 up",
            "route add default via fe80::1 dev wwan0",
        )
        post.extra_config = engine.extra_config = LINK_TABLE
        engine.extra_paths = ['{ link = "lte", endpoint = "[fd00::1]:7470" }']
        fleet.start_daemons()
        post.wait_for_peer(engine)
        commands = Probe("command", post, [engine]).start_stream(50)
        time.sleep(2)
        for number, duration_s in ((1, 3), (2, 30)):
            old_prefix, new_prefix = f"fd0{number}::", f"fd0{number + 1}::"
            run_ip_commands(
                engine,
                f"address add {new_prefix}2/64 dev wwan0 nodad",
                f"address delete {old_prefix}2/64 dev wwan0"
                if IS_CONTROL
                else f"address change {old_prefix}2/64 dev wwan0 preferred_lft 0 valid_lft 7200",
            )
            run_ip_commands(post, f"route delete {old_prefix}/64", f"route add {new_prefix}/64 via fe80::2 dev wwan0")
            run_command("ip", "netns", "exec", post.namespace, "nft", "--file", "-", input=SOURCE_FILTER % old_prefix)
            time.sleep(5)
            summary = commands.measure_period(duration_s)
            print(f"change {number}:", summary, [path["endpoint"] for path in post.get_peer_status(engine)["paths"]])
    return (
        []
        if summary["delivered_count"] >= 0.9 * summary["sent_count"]
        else [
            f"{summary['delivered_count']} of {summary['sent_count']} commands "
            f"arrived from 5 to 35 s after the second change"
        ]
    )


run_test(test_commands_after_renumbering)
