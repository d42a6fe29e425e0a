#!/usr/bin/env python3
"""The link key changes within seconds of a peer's removal.

The operator removes the county's authority from `authority_files` on every node, and restarts one after another.
30 s later the county's node must neither hear nor reach the group. --control reloads the nodes instead.
"""

import time

from lib_member import IS_CONTROL, count_deliveries, run_case, wait_until

LIMITS = 'prefixes = ["10.99.128.0/17"]\nnames = ["county-*"]\nroles = ["guest"]\n'
VOICE = ("239.192.41.1", 38801)
GROUPS = f'groups = ["{VOICE[0]}"]\n'


def check_voice(network):
    own, county = network.add_authority("own"), network.add_authority("county")
    post = network.add_node("post-1").join_mesh().install_certificate(own, "post")
    engines = [network.add_node(f"engine-{index}").join_mesh().install_certificate(own, "crew") for index in (1, 2, 3)]
    guest = network.add_node("county-4", 128).join_mesh().install_certificate(county, "crew")
    for node in (post, *engines):
        node.write_config([own.format_file(), county.format_file(LIMITS)], GROUPS).start_daemon()
    guest.write_config([county.format_file(), own.format_file()], GROUPS).start_daemon()
    guest.wait_for_contact(post, *engines)

    def measure_voice(label):
        counts = []
        for sender, receiver in ((guest, engines[0]), (engines[0], guest), (engines[0], post)):
            with receiver.open_socket(VOICE[1], VOICE[0]) as listener:
                counts.append(count_deliveries(sender, listener, VOICE, [bytes(60)] * 50))
        print(f"{label}: of 50 packets, county-4 delivered {counts[0]} to engine-1, and heard {counts[1]}")
        if counts[2] < 45:
            raise RuntimeError(f"only {counts[2]} of 50 packets from engine-1 reached post-1")
        return counts[:2]

    time.sleep(7)
    wait_until(lambda: min(measure_voice("before")) >= 45, "the voice before the removal")
    for node in (post, *engines):
        node.write_config([own.format_file()], GROUPS)
        if IS_CONTROL:
            node.reload_daemon()
        else:
            node.stop_daemon()
            node.start_daemon()
        time.sleep(1)
    time.sleep(30)
    print("county-4 can ping a node:", any(guest.can_ping(node) for node in (post, *engines)))
    sent_count, heard_count = measure_voice("30 s after the removal")
    if sent_count == heard_count == 0:
        return []
    return [f"the removed county-4 delivered {sent_count} and heard {heard_count} of 50 voice packets; expected 0"]


run_case(check_voice)
