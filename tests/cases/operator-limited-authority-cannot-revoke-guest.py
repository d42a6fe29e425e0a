#!/usr/bin/env python3
"""One's own authority can revoke another agency's node with `--public-key`.

The fleet's authority was created with `ca init --prefixes` for its half of the overlay, and the county has the other
half. It revokes the county's node, whose packets the post must then refuse. --control creates it without --prefixes.
"""

import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, count_datagrams, require, run_case, run_command, send_datagrams


def run_authority(directory, command, *arguments):
    return run_command(BIN_DIRECTORY / "kestrel", "ca", command, "--directory", directory, *arguments)


def run_scenario(fleet):
    own_directory, county_directory = fleet.directory / "own", fleet.directory / "county"
    run_authority(own_directory / "ca", "init", *(() if IS_CONTROL else ("--prefixes", "10.99.0.0/25")))
    run_authority(county_directory / "ca", "init", "--prefixes", "10.99.0.128/25", "--roles", "guest")
    post = fleet.add_node("post-1", 1, role="post", authority_files=[county_directory / "ca/ca.crt"])
    guest = fleet.add_node("county-4", 204, role="guest", authority_files=[own_directory / "ca/ca.crt"])
    for node, directory in ((post, own_directory), (guest, county_directory)):
        node.attach_link("mesh")
        fleet.output_directory = directory
        fleet.path = fleet.directory / f"{directory.name}-fleet/fleet.toml"
        fleet.path.parent.mkdir()
        (fleet.path.parent / "nodes").symlink_to(directory)
        fleet.generate_configs(nodes=[node])
        node.deploy_config()
        node.start_daemon()
    guest.wait_for_peers("post-1")
    receiver = post.open_socket(port=9000)

    def count_packets():
        send_datagrams(guest, post.address, 9000, 50, size=30, interval_s=0.02)
        return count_datagrams(receiver)

    require(count_packets() > 45, "the guest could not reach the post before its revocation")
    public_key = (county_directory / "county-4/public.key").read_text().strip()
    policy = run_authority(own_directory / "ca", "revoke", "--public-key", public_key).stdout
    output = post.run_cli("policy", "apply", "-", input=policy).stdout.strip()
    time.sleep(3)
    packet_count = count_packets()
    print(f"output={output!r} alerts={[alert['message'] for alert in post.get_status()['alerts']]}")
    return [f"the post accepted {packet_count} of the revoked guest's 50 packets"] if packet_count > 0 else []


run_case(run_scenario)
