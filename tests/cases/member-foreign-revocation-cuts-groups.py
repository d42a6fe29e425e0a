#!/usr/bin/env python3
"""A limited authority's policy applies only to nodes within its limits.

The fleet file has `peers = "post-*"`, and trusts the county only for guests named county-*. The county's authority
revokes the key of engine-1, which is outside those limits. Group voice between engine-1 and engine-2 must continue.
--control revokes an unused key.
"""

import time

from lib_member import (
    IS_CONTROL,
    count_deliveries,
    deploy_fleet_files,
    generate_fleet,
    run_case,
    run_kestrel,
    wait_until,
)

LIMITS = 'prefixes = ["10.99.128.0/17"]\nnames = ["county-*"]\nroles = ["guest"]\n'
VOICE = ("239.192.41.1", 38801)
GROUPS = f'groups = ["{VOICE[0]}"]\n'


def check_voice(network):
    county = network.add_authority("county")
    (network.directory / "county.crt").write_text(county.format_file(LIMITS))
    post, first, second = (network.add_node(name).join_mesh() for name in ("post-1", "engine-1", "engine-2"))
    defaults = f'[defaults]\npeers = "post-*"\nauthority_files = ["{network.directory}/county.crt"]\n{GROUPS}'
    own = generate_fleet(network, {post: "post", first: "crew", second: "crew"}, defaults)
    for node in (post, first, second):
        deploy_fleet_files(node).start_daemon()
    guest = network.add_node("county-4", 128).join_mesh().install_certificate(county, "crew")
    guest.write_config([county.format_file(), own.format_file()], GROUPS).start_daemon()
    guest.wait_for_contact(post, first, second)
    post.wait_for_contact(first, second)
    sockets = {node: node.open_socket(VOICE[1], VOICE[0]) for node in (post, first, second)}

    def measure_voice(label):
        counts = {
            f"{sender.name} to {receiver.name}": count_deliveries(sender, sockets[receiver], VOICE, [bytes(60)] * 50)
            for sender, receiver in ((first, second), (second, first), (first, post), (second, post))
        }
        print(f"{label}: delivered of 50: {counts}")
        return counts

    time.sleep(7)
    wait_until(lambda: min(measure_voice("before").values()) >= 48, "the voice before the revocation")
    unused_key = run_kestrel("pubkey", input=run_kestrel("genkey").stdout).stdout.strip()
    guest.apply_policy(county.run_ca("revoke", "--public-key", unused_key if IS_CONTROL else first.public_key).stdout)
    time.sleep(12)
    counts = measure_voice("12 s after the revocation")
    guest.stop_daemon()
    time.sleep(15)
    later_counts = measure_voice("15 s after the guest has left")
    return [
        f"{pair}: {count} of 50 voice packets were delivered; expected at least 45"
        for pair, count in (*counts.items(), *later_counts.items())
        if count < 45
    ]


run_case(check_voice)
