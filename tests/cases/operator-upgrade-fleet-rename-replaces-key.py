#!/usr/bin/env python3
"""Promise (docs/configuration.md): "To rename a node, also rename its directory, so that it keeps its key and its
messages follow it."

Fault: none. `kestrel fleet` of 0.1.0 wrote the output directory, and the daemons already run this version. The first
run of this version renames a node and its directory. It revokes and overwrites that node's key, so the post's confirmed
backlog is never sent and acknowledged messages are returned again. --control runs this version's `kestrel fleet` once
before the rename. Without PREVIOUS_BIN_DIRECTORY, the case deletes revoked.keys, which 0.1.0 does not write.
"""

import os
import shutil
from pathlib import Path

from lib.load import KESTREL, run_command, wait_until
from lib_operator import IS_CONTROL, create_pair, format_toml, require, run_case, start_hosts

MESSAGE_COUNT = 5


def deploy_fleet(hosts, program):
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
    ]
    fleet_path.write_text(format_toml({"link": [{"name": "mesh", "type": "udp", "interface": "mesh"}], "node": nodes}))
    print(run_command(program, "fleet", fleet_path).stdout)
    for host in hosts:
        host.config = None
        shutil.copytree(fleet_path.parent / "nodes" / host.name, host.directory, dirs_exist_ok=True)


def run_scenario():
    post, engine = create_pair()
    output_directory = post.directory.parent / "nodes"
    if previous_directory := os.environ.get("PREVIOUS_BIN_DIRECTORY"):
        deploy_fleet([post, engine], Path(previous_directory, "kestrel"))
    else:
        deploy_fleet([post, engine], KESTREL)
        (output_directory / "revoked.keys").unlink()
    if IS_CONTROL:
        deploy_fleet([post, engine], KESTREL)
    start_hosts(post, engine)
    for _ in range(MESSAGE_COUNT):
        engine.post_message("post-1", "logs", b"log")
    require(wait_until(lambda: post.get_bulk_counts()["inbox"] == MESSAGE_COUNT, 10), "delivery to the post")
    post.run_ip("link set mesh down")
    outbound_ids = [post.post_message("engine-7", "orders", b"order") for _ in range(MESSAGE_COUNT)]
    read_ids = [message[0] for message in post.drain_inbox("engine-7", "logs", 1)]

    original_key = (engine.directory / "private.key").read_text()
    engine.name = "engine-17"
    (output_directory / "engine-7").rename(output_directory / "engine-17")
    deploy_fleet([post, engine], KESTREL)
    for host in (post, engine):
        require(host.reload_daemon(), f"reload of {host.name}")
    post.run_ip("link set mesh up")
    post.wait_for_peers()

    wait_status = post.run_cli("wait", "engine-17", "--bulk", "--timeout", "10").returncode
    received_ids = [message[0] for message in engine.drain_inbox("post-1", "orders", 3)]
    repeats = [message for message in post.drain_inbox("engine-17", "logs", 3) if message[0] in read_ids]
    print(f"wait engine-17 --bulk: {wait_status}")
    violations = []
    if (engine.directory / "private.key").read_text() != original_key:
        violations.append("the renamed node's private key was replaced")
    if received_ids != outbound_ids:
        violations.append(f"{len(received_ids)} of {MESSAGE_COUNT} confirmed messages reached the renamed node")
    if repeats:
        marked_count = sum("Kestrel-Possible-Repeat" in message[2] for message in repeats)
        violations.append(f"{len(repeats)} acknowledged messages were returned again, {marked_count} of them marked")
    return violations


run_case(run_scenario)
