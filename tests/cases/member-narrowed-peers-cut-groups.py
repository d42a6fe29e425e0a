#!/usr/bin/env python3
"""With certificates, a group packet reaches every member, also after `peers` is narrowed by a reload.

The operator adds `peers = "post-*"` to the fleet file, runs `kestrel fleet`, and reloads one node after another.
--control restarts the nodes with the same new files instead.
"""

import time

from lib_member import IS_CONTROL, count_deliveries, deploy_fleet_files, generate_fleet, run_case, wait_until

VOICE = ("239.192.41.1", 38801)
DEFAULTS = f'[defaults]\ngroups = ["{VOICE[0]}"]\n'


def check_voice(network):
    post, first, second = (network.add_node(name).join_mesh() for name in ("post-1", "engine-1", "engine-2"))
    roles = {post: "post", first: "crew", second: "crew"}
    generate_fleet(network, roles, DEFAULTS)
    for node in roles:
        deploy_fleet_files(node).start_daemon()
    first.wait_for_contact(post, second)

    def measure_voice(label):
        counts = {}
        for sender, receiver in ((first, second), (second, first), (first, post)):
            with receiver.open_socket(VOICE[1], VOICE[0]) as listener:
                pair = f"{sender.name} to {receiver.name}"
                counts[pair] = count_deliveries(sender, listener, VOICE, [bytes(60)] * 50)
        print(f"{label}: delivered of 50: {counts}")
        return counts

    time.sleep(7)
    wait_until(lambda: min(measure_voice("before").values()) >= 48, "the voice before the change")
    generate_fleet(network, roles, DEFAULTS + 'peers = "post-*"\n')
    for node in roles:
        deploy_fleet_files(node)
        if IS_CONTROL:
            node.stop_daemon()
            node.start_daemon()
        else:
            node.reload_daemon()
        time.sleep(2)
    time.sleep(40)
    counts = measure_voice("40 s after the change")
    for node in roles:
        print(node.run_cli("status", check=False).stdout.split("\n\nRole")[0])
    return [f"{pair}: {count} of 50 packets; expected at least 45" for pair, count in counts.items() if count < 45]


run_case(check_voice)
