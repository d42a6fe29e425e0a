#!/usr/bin/env python3
"""A peer's messages stay with its name when its key changes, and are forwarded when it returns.

In a cellular fleet of more than idle_peers nodes, engine-8 is destroyed. A spare gets a later certificate for its name
and connects to the post. A message that engine-7 then confirms must reach the spare within its lifetime of 45 s.
--control gives the spare the key of the destroyed node.
"""

import signal

from lib_certified_store import IS_CONTROL, run_case, start_cellular_fleet, wait_until

LIFETIME_S = 45


def run_scenario(fleet):
    post, sender, receiver = start_cellular_fleet(fleet, lifetime_s=LIFETIME_S)
    receiver.stop_daemon(signal.SIGKILL)
    receiver.wipe_disk()
    receiver.set_host_address(50)
    if not IS_CONTROL:
        receiver.generate_key()
        receiver.sign_certificate()
    receiver.start_daemon()
    receiver.wait_for_peers(post)
    post.wait_for_peers(receiver)
    message_id = sender.post_message(receiver.name, "orders", b"order")
    if wait_until(lambda: receiver.get_bulk_counts()["inbox"] == 1, LIFETIME_S + 3, 0.5):
        return []
    state = sender.get_json(f"/v1/outbox/{receiver.name}/orders/{message_id}")["state"]
    contact = sender.get_json(f"/v1/peers/{receiver.name}")["contact"]
    return [f"the message is {state} and the contact is {contact}, while both nodes are connected to the post"]


run_case(run_scenario)
