#!/usr/bin/env python3
"""A node accepts each certified node, and between authorities the first in `authority_files` wins.

pilot-1 has our certificate, and a later one from the county for the same key. The drone first meets it as the county's
guest. It then restarts with our certificate. --control signs ours after the county's.
"""

import time

from lib_member import IS_CONTROL, MAVLINK_PORT, count_obeyed_commands, run_case

LIMITS = 'prefixes = ["10.99.128.0/17"]\nnames = ["county-*"]\nroles = ["guest"]\n'
OWN_IDENTITY, COUNTY_IDENTITY = ("pilot-1", "10.99.0.3"), ("county-3", "10.99.128.3")


def check_return(network):
    own, county = network.add_authority("own"), network.add_authority("county")
    post = network.add_node("post-1").join_mesh().install_certificate(own, "post")
    drone = network.add_node("drone-1").join_mesh().install_certificate(own, "drone")
    pilot = network.add_node("pilot-1").join_mesh()
    certificate_path, certificates = pilot.directory / "node.crt", {}
    signers = [(own, OWN_IDENTITY), (county, COUNTY_IDENTITY)]
    for authority, identity in reversed(signers) if IS_CONTROL else signers:
        time.sleep(3)
        pilot.name, pilot.address = identity
        pilot.install_certificate(authority, "pilot")
        certificates[identity] = certificate_path.read_text()

    def start_pilot(identity):
        pilot.stop_daemon()
        pilot.name, pilot.address = identity
        certificate_path.write_text(certificates[identity])
        pilot.write_config([own.format_file(), county.format_file()]).start_daemon()

    for node in (post, drone):
        node.write_config([own.format_file(), county.format_file(LIMITS)]).start_daemon()
    start_pilot(COUNTY_IDENTITY)
    pilot.wait_for_contact(post, drone)
    autopilot = drone.open_socket(MAVLINK_PORT)
    start_pilot(OWN_IDENTITY)
    for _ in range(30):
        command_count = count_obeyed_commands(pilot, drone, autopilot)
        if command_count >= 40:
            break
    for node in (post, drone):
        print(f"peers of {node.name}:", [(peer["name"], peer["role"]) for peer in node.get_status()["peers"]])
    print(pilot.run_cli("status", check=False).stdout.split("\n\n")[0])
    return [] if command_count >= 40 else [f"after 40 s, {command_count} of 50 commands of pilot-1 were delivered"]


run_case(check_return)
