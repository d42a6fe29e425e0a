#!/usr/bin/env python3
"""A spare with the name of a revoked node gets that node's unacknowledged messages.

In a cellular fleet of more than idle_peers nodes, engine-8 is lost with five unread messages from engine-7. It is
revoked, and a spare with its name connects to the post. The messages must reach the spare within their lifetime of
60 s. --control wipes the node, and leaves out the revocation and the new key.
"""

import signal

from lib_certified_store import IS_CONTROL, run_case, start_cellular_fleet, wait_until
from lib_operator import require

MESSAGE_COUNT, LIFETIME_S = 5, 60


def run_scenario(fleet):
    post, sender, receiver = start_cellular_fleet(fleet, lifetime_s=LIFETIME_S)
    for index in range(MESSAGE_COUNT):
        sender.post_message(receiver.name, "orders", b"%d" % index)
    require(wait_until(lambda: sender.get_bulk_counts()["delivered"] == MESSAGE_COUNT, 20), "no delivery")
    receiver.stop_daemon(signal.SIGKILL)
    receiver.wipe_disk()
    receiver.set_host_address(50)
    if not IS_CONTROL:
        fleet.revoke_node(receiver, post)
        receiver.generate_key()
        receiver.sign_certificate()
    receiver.start_daemon()
    receiver.wait_for_peers(post)
    if wait_until(lambda: receiver.get_bulk_counts()["inbox"] == MESSAGE_COUNT, LIFETIME_S + 2, 0.5):
        return []
    earlier_counts = sender.get_bulk_counts()
    sender.wait_for_peers(receiver)
    wait_until(lambda: sender.get_bulk_counts()["delivered"] == 0, 5)
    return [
        f"the spare got no message in {LIFETIME_S} s; the sender reported {earlier_counts}, "
        f"and {sender.get_bulk_counts()} after `kestrel wait` had connected the two"
    ]


run_case(run_scenario)
