#!/usr/bin/env python3
"""An upgrade keeps the effect of a stored policy, so a permitted node can still command.

The release in PREVIOUS_BIN_DIRECTORY (1ac82ca) signs overlapping rules, and obeys their union: `drone-*` from `post-*`,
`drone-3` from pilot-8, and `drone-[45]` from pilot-9. All nodes are then upgraded together. Each sender that could
command a drone must still be able to. --control restarts the nodes without the upgrade.
"""

import time

from lib_fleet_file import (
    BIN_DIRECTORY,
    IS_CONTROL,
    count_datagrams,
    get_previous_bin_directory,
    require,
    run_case,
    run_command,
    send_datagrams,
)

RULES = {"drone-*": "post-*", "drone-3": "pilot-8", "drone-[45]": "pilot-9"}


def run_scenario(fleet):
    previous_directory = get_previous_bin_directory()
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    post = fleet.add_node("post-1", 1, role="post")
    drones = [fleet.add_node(f"drone-{index}", index, role="drone") for index in (3, 4)]
    pilots = [fleet.add_node(f"pilot-{index}", index, role="pilot") for index in (8, 9)]
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
    fleet.start_nodes(previous_directory)
    authority = fleet.output_directory / "ca"
    for target, source in RULES.items():
        run_command(
            previous_directory / "kestrel", "ca", "restrict", "--directory", authority, target, "--from", source
        )
    require(post.run_cli("policy", "apply", authority / "policy").returncode == 0, "policy apply")
    receivers = {drone: drone.open_socket(port=9000) for drone in drones}

    def count_commands():
        time.sleep(4)
        counts = {}
        for drone, receiver in receivers.items():
            for sender in (post, *pilots):
                send_datagrams(sender, drone.address, 9000, 25, size=30, interval_s=0.02)
                counts[f"{sender.name} to {drone.name}"] = count_datagrams(receiver, 0.2)
        print(counts)
        return counts

    permitted_pairs = [pair for pair, count in count_commands().items() if count > 20]
    require(len(permitted_pairs) == 4, f"the previous release permitted {permitted_pairs}")
    for node in fleet.nodes:
        node.stop_daemon()
        node.bin_directory = previous_directory if IS_CONTROL else BIN_DIRECTORY
    for node in fleet.nodes:
        node.start_daemon()
    counts = count_commands()
    return [f"{pair}: {counts[pair]} of 25 commands arrived" for pair in permitted_pairs if counts[pair] <= 20]


run_case(run_scenario)
