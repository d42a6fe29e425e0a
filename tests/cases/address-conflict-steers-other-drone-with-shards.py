#!/usr/bin/env python3
"""docs/discovery.md: packets for a drone's address stay with the first node that connects.

A pilot with three shards commands drone-5. Other drones that were signed with the same address by mistake then start,
one at a time. None of them may get a command. --control gives the pilot one shard.
"""

import threading
import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, count_datagrams, require, run_case, run_command, send_datagrams


def run_scenario(fleet):
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    post = fleet.add_node("post-1", 1, role="post")
    pilot = fleet.add_node("pilot-9", 9, role="pilot", shards=1 if IS_CONTROL else 3)
    drone = fleet.add_node("drone-5", 5, role="drone")
    other_drones = [fleet.add_node(f"drone-{index}", index, role="drone") for index in (2, 3, 4)]
    for node in fleet.nodes:
        node.attach_link("mesh")
    fleet.generate_configs()
    for node in fleet.nodes:
        node.deploy_config()
    for node in (post, pilot, drone):
        node.start_daemon()
    receiver = drone.open_socket(port=9000)
    time.sleep(3)

    def run_authority(command, *arguments):
        directory = fleet.output_directory / "ca"
        return run_command(BIN_DIRECTORY / "kestrel", "ca", command, "--directory", directory, *arguments).stdout

    for other in other_drones:
        other_receiver = other.open_socket(port=9000)
        public_key = (other.config_directory / "public.key").read_text().strip()
        arguments = ("--name", other.name, "--address", f"{drone.address}/16", "--role", "drone")
        (other.config_directory / "node.crt").write_text(run_authority("sign", *arguments, "--public-key", public_key))
        other.config_path.write_text(other.config_path.read_text().replace(f"{other.address}/", f"{drone.address}/"))
        sender = threading.Thread(target=send_datagrams, args=(pilot, drone.address, 9000, 200, 30, 0.02))
        sender.start()
        time.sleep(1)
        other.start_daemon()
        sender.join()
        count, other_count = count_datagrams(receiver), count_datagrams(other_receiver)
        print(f"{drone.name}: {count}, {other.name}: {other_count}")
        require(count > 20, f"{drone.name} got no commands at first")
        if other_count > 0:
            return [f"{other.name} received {other_count} of 200 commands for {drone.name}"]
        post.run_cli("policy", "apply", "-", input=run_authority("revoke", other.name))
        other.stop_daemon()
        time.sleep(1)
    return []


run_case(run_scenario)
