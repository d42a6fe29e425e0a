#!/usr/bin/env python3
"""A peer's messages follow it through a rename in the fleet file, or the command stops (docs/configuration.md).

A node is renamed to the name of a vehicle that left the fleet earlier, whose directory the command kept. The printed
steps are followed, including the remedy of a refusal. The command replaces the node's key without stopping, so the
confirmed backlog is never sent, and acknowledged messages arrive again. --control had no such vehicle.
"""

import json
import re
import shutil

from lib.load import KESTREL, run_command, wait_until
from lib_operator import IS_CONTROL, create_pair, format_toml, require, run_case, start_hosts

MESSAGE_COUNT = 5


def deploy_fleet(hosts, other_nodes=()):
    fleet_path = hosts[0].directory.parent / "fleet.toml"
    nodes = [
        {
            "name": host.name,
            "address": f"{host.address}/16",
            "state_directory": host.state_directory,
            "control_socket": host.socket_path,
            "links": [{"name": "mesh", "endpoint": f"10.100.0.{host.index}"}],
        }
        for host in hosts
    ] + list(other_nodes)
    fleet_path.write_text(format_toml({"link": [{"name": "mesh", "type": "udp", "interface": "mesh"}], "node": nodes}))
    if remedy := re.search('rename "(.+)" to "(.+)"', run_command(KESTREL, "fleet", fleet_path, check=False).stderr):
        shutil.rmtree(remedy[2], ignore_errors=True)
        shutil.move(*remedy.groups())
    print(run_command(KESTREL, "fleet", fleet_path).stdout)
    for host in hosts:
        host.config = None
        shutil.copytree(fleet_path.parent / "nodes" / host.name, host.directory, dirs_exist_ok=True)


def run_scenario():
    post, engine = create_pair()
    if not IS_CONTROL:
        links = [{"name": "mesh", "endpoint": "10.100.0.17"}]
        deploy_fleet([post, engine], [{"name": "engine-17", "address": "10.99.0.17/16", "links": links}])
    deploy_fleet([post, engine])
    start_hosts(post, engine)
    for _ in range(MESSAGE_COUNT):
        engine.post_message("post-1", "logs", b"log")
    require(wait_until(lambda: post.get_bulk_counts()["inbox"] == MESSAGE_COUNT, 10), "delivery to the post")
    post.run_ip("link set mesh down")
    outbound_ids = [post.post_message("engine-7", "orders", b"order") for _ in range(MESSAGE_COUNT)]
    read_ids = [message[0] for message in post.drain_inbox("engine-7", "logs", 1)]

    engine.name = "engine-17"
    deploy_fleet([post, engine])
    for host in (post, engine):
        require(host.reload_daemon(), f"reload of {host.name}")
    post.run_ip("link set mesh up")
    post.wait_for_peers()

    wait_status = post.run_cli("wait", "engine-17", "--bulk", "--timeout", "10").returncode
    received_ids = [message[0] for message in engine.drain_inbox("post-1", "orders", 5)]
    repeats = [message for message in post.drain_inbox("engine-17", "logs", 3) if message[0] in read_ids]
    print(f"wait engine-17 --bulk: {wait_status}; doctor: {json.dumps(post.run_doctor())}")
    print(post.run_cli("bulk", "list").stdout)
    violations = []
    if received_ids != outbound_ids:
        violations.append(f"{len(received_ids)} of {MESSAGE_COUNT} confirmed messages reached the renamed node")
    if repeats:
        marked_count = sum("Kestrel-Possible-Repeat" in message[2] for message in repeats)
        violations.append(f"{len(repeats)} acknowledged messages were returned again, {marked_count} of them marked")
    return violations


run_case(run_scenario)
