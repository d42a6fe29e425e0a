#!/usr/bin/env python3
"""Confirmed messages must follow their addressee's key through a renumbering.

In a cellular fleet, engine-7 confirms messages for engine-8, which is switched off. engine-8 is renumbered to engine-9,
and crew-0 to engine-8. The new engine-8 contacts the sender, and the addressee then returns and connects to the post.
The sender has another link address by then. With --control, crew-0 keeps its name.
"""

import time

from lib_certified_store import IS_CONTROL, require, run_case, start_cellular_fleet, wait_until

MESSAGE_COUNT, LIFETIME_S = 5, 75


def check_delivery(fleet):
    post, sender, receiver = start_cellular_fleet(fleet, lifetime_s=LIFETIME_S)
    successor = fleet.nodes[1]
    receiver.stop_daemon()
    sender.set_host_address(101)
    for index in range(MESSAGE_COUNT):
        sender.post_message(receiver.name, "orders", b"%d" % index)
    expiry_time = time.monotonic() + LIFETIME_S
    receiver.name = "engine-9"
    receiver.sign_certificate()
    if not IS_CONTROL:
        successor.name = "engine-8"
        successor.sign_certificate()
        successor.reload_daemon()
    successor.wait_for_peers(sender)
    time.sleep(2)
    receiver.start_daemon()
    receiver.wait_for_peers(post)
    if wait_until(lambda: receiver.get_bulk_counts()["inbox"] == MESSAGE_COUNT, expiry_time + 2 - time.monotonic()):
        return []
    listing = sender.run_cli("bulk", "list").stdout
    require(sender.run_cli("wait", "--timeout", 10, receiver.name).returncode == 0, "engine-9 is unreachable")
    return [f"no message reached engine-9 in {LIFETIME_S} s, although it was online. The sender lists:\n{listing}"]


run_case(check_delivery)
