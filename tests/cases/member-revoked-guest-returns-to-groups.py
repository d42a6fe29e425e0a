#!/usr/bin/env python3
"""A node that one's own authority has revoked by --public-key can neither hear nor reach one's groups.

Each agency limits the other's authority as docs/membership.md advises. county-5 is revoked, and county-4 is not.
Then all daemons stop and start, as at the change of a shift. --control leaves out that restart.
"""

import time

from lib_member import IS_CONTROL, count_deliveries, run_case, wait_until

COUNTY_LIMITS = 'prefixes = ["10.99.128.0/17"]\nnames = ["county-*"]\nroles = ["guest"]\n'
OWN_LIMITS = 'prefixes = ["10.99.0.0/17"]\nnames = ["post-*", "engine-*"]\nroles = ["guest"]\n'
VOICE = ("239.192.41.1", 38801)
GROUPS = f'groups = ["{VOICE[0]}"]\n'


def check_voice(network):
    own, county = network.add_authority("own"), network.add_authority("county")
    post = network.add_node("post-1").join_mesh().install_certificate(own, "post")
    engine = network.add_node("engine-1").join_mesh().install_certificate(own, "crew")
    guest, revoked = (
        network.add_node(name, 128).join_mesh().install_certificate(county, "crew") for name in ("county-4", "county-5")
    )
    for node in (post, engine):
        node.write_config([own.format_file(), county.format_file(COUNTY_LIMITS)], GROUPS).start_daemon()
    for node in (guest, revoked):
        node.write_config([county.format_file(), own.format_file(OWN_LIMITS)], GROUPS).start_daemon()
    revoked.wait_for_contact(post, engine, guest)

    def measure_voice(label):
        counts = []
        for sender, receiver in ((revoked, engine), (engine, revoked), (engine, post)):
            with receiver.open_socket(VOICE[1], VOICE[0]) as listener:
                counts.append(count_deliveries(sender, listener, VOICE, [bytes(60)] * 50))
        print(f"{label}: of 50 packets, county-5 delivered {counts[0]} to engine-1, and heard {counts[1]}")
        if counts[2] < 45:
            raise RuntimeError(f"only {counts[2]} of 50 packets from engine-1 reached post-1")
        return counts[:2]

    time.sleep(7)
    wait_until(lambda: min(measure_voice("before")) >= 45, "the voice before the revocation")
    post.apply_policy(own.run_ca("revoke", "--public-key", revoked.public_key).stdout)
    time.sleep(12)
    if max(measure_voice("12 s after the revocation")) > 0:
        return ["county-5 still exchanges voice with engine-1 12 s after its revocation"]
    if not IS_CONTROL:
        for node in network.nodes:
            node.stop_daemon()
        for node in network.nodes:
            node.start_daemon()
    time.sleep(20)
    print("policies on engine-1:", engine.get_status()["membership"]["policies"])
    print("county-5 can ping engine-1:", revoked.can_ping(engine))
    sent_count, heard_count = measure_voice("20 s later")
    if sent_count == heard_count == 0:
        return []
    return [f"the revoked county-5 delivered {sent_count} and heard {heard_count} of 50 voice packets; expected 0"]


run_case(check_voice)
