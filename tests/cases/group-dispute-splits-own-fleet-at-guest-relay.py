#!/usr/bin/env python3
"""Group voice reaches every member across any number of hops.

county-4, another agency's node, alone joins the post's mesh and engine-7's. Our authority revokes county-5, and the
county's does not. engine-7 must still hear the post. With --by-county, the county's authority revokes our engine-6
instead, which must not cut off our other nodes. --control revokes nobody.
"""

import socket
import sys

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, count_datagrams, require, run_case, run_command, send_datagrams

GROUP, VOICE_PORT = "239.1.1.1", 38801


def run_authority(directory, command, *arguments):
    return run_command(BIN_DIRECTORY / "kestrel", "ca", command, "--directory", directory / "ca", *arguments).stdout


def run_scenario(fleet):
    own_directory, county_directory = fleet.directory / "own", fleet.directory / "county"
    run_authority(own_directory, "init")
    run_authority(county_directory, "init", "--prefixes", "10.99.0.128/25", "--roles", "guest", "--names", "county-*")

    def add_nodes(directory, other_directory, *entries):
        nodes = []
        for name, index, role, media in entries:
            authority_files = [other_directory / "ca/ca.crt"]
            nodes.append(fleet.add_node(name, index, role=role, groups=[GROUP], authority_files=authority_files))
            for medium in media:
                nodes[-1].attach_link(medium)
        fleet.output_directory, fleet.path = directory, fleet.directory / f"{directory.name}-fleet/fleet.toml"
        fleet.path.parent.mkdir()
        (fleet.path.parent / "nodes").symlink_to(directory)
        fleet.generate_configs(nodes=nodes)
        for node in nodes:
            node.deploy_config()
            node.start_daemon()
        return nodes

    post, near_engine, far_engine = add_nodes(
        own_directory,
        county_directory,
        ("post-1", 1, "post", ["west"]),
        ("engine-6", 6, "crew", ["west"]),
        ("engine-7", 7, "crew", ["east"]),
    )
    relay, guest = add_nodes(
        county_directory,
        own_directory,
        ("county-4", 204, "guest", ["west", "east"]),
        ("county-5", 205, "guest", ["west"]),
    )
    receiver = far_engine.open_socket(port=VOICE_PORT)
    membership = socket.inet_aton(GROUP) + socket.inet_aton(far_engine.address)
    receiver.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)

    def count_voice(delay_s):
        for count in (25 * delay_s, 50):
            send_datagrams(post, GROUP, VOICE_PORT, count, size=60, interval_s=0.04)
            received_count = count_datagrams(receiver)
        return received_count

    require(count_voice(8) > 45, "engine-7 did not hear the post at first")
    if not IS_CONTROL:
        is_by_county = "--by-county" in sys.argv
        directory, node, target = (
            (county_directory, relay, near_engine) if is_by_county else (own_directory, post, guest)
        )
        public_key = (target.config_directory / "public.key").read_text().strip()
        policy = run_authority(directory, "revoke", "--public-key", public_key)
        require(node.run_cli("policy", "apply", "-", input=policy).returncode == 0, "policy apply")
    count = count_voice(20)
    print(f"count={count} alerts={[alert['message'] for alert in far_engine.get_status()['alerts']]}")
    return [f"20 s later, engine-7 heard {count} of the post's 50 voice packets"] if count <= 45 else []


run_case(run_scenario)
