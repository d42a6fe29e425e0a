#!/usr/bin/env python3
"""A post lists the peers that lack a policy.

The county revokes its pilot while drone-1, which trusts the county's pilots, is off. Then the post's daemon restarts.
--control reloads it instead.
"""

import time

from lib_member import IS_CONTROL, run_case, wait_until

LIMITS = 'prefixes = ["10.99.128.0/17"]\nnames = ["county-*"]\nroles = ["guest", "pilot"]\n'


def check_status(network):
    own, county = network.add_authority("own"), network.add_authority("county")
    post, drone, engine = (
        network.add_node(name).join_mesh().install_certificate(own, role)
        for name, role in (("post-1", "post"), ("drone-1", "drone"), ("engine-1", "crew"))
    )
    for node in network.nodes:
        node.write_config([own.format_file(), county.format_file(LIMITS)]).start_daemon()
    network.add_node("county-pilot", 128).install_certificate(county, "pilot")
    post.wait_for_contact(drone, engine)
    time.sleep(2)
    drone.stop_daemon()

    def list_uninformed_peers():
        return post.get_status()["membership"]["peers_without_newest_policy"]

    post.apply_policy(county.run_ca("revoke", "county-pilot").stdout)
    wait_until(lambda: list_uninformed_peers() == ["drone-1"], "drone-1 as the only peer without the policy")
    if IS_CONTROL:
        post.reload_daemon()
    else:
        post.stop_daemon()
        post.start_daemon()
    post.wait_for_contact(engine)
    time.sleep(3)
    print(*(line for line in post.run_cli("status", check=False).stdout.splitlines() if "olicy" in line), sep="\n")
    names = list_uninformed_peers()
    if post.find_peer("drone-1") is None:
        raise RuntimeError("the post has forgotten drone-1")
    return [] if "drone-1" in names else [f"peers_without_newest_policy is {names}; expected it to name drone-1"]


run_case(check_status)
