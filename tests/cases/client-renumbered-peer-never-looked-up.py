#!/usr/bin/env python3
"""A peer's messages follow its public key when it is renamed, and are forwarded when it returns.

In a cellular fleet of more than idle_peers nodes, engine-7 confirms a message for crew-0, which is switched off. crew-0
is signed as crew-10, and engine-8 as crew-0. crew-10 then starts and connects to the post, and must get the message.
--control leaves the name crew-0 unused.
"""

from lib_certified_store import IS_CONTROL, require, run_case, start_cellular_fleet, wait_until

LIFETIME_S = 60


def run_scenario(fleet):
    post, sender, other_node = start_cellular_fleet(fleet, lifetime_s=LIFETIME_S)
    receiver = fleet.nodes[1]
    post.wait_for_peers(receiver)
    receiver.stop_daemon()
    message_id = sender.post_message(receiver.name, "orders", b"order")
    former_name, receiver.name = receiver.name, "crew-10"
    receiver.sign_certificate()
    if not IS_CONTROL:
        other_node.name = former_name
        other_node.sign_certificate()
        other_node.reload_daemon()
        is_renamed = wait_until(
            lambda: all(p["name"] != "engine-8" for p in sender.get_json("/v1/status")["peers"]), 10
        )
        require(is_renamed, "engine-7 did not learn the new name of engine-8")
    receiver.set_host_address(50)
    receiver.start_daemon()
    post.wait_for_peers(receiver)
    if wait_until(lambda: receiver.get_bulk_counts()["inbox"] == 1, LIFETIME_S + 2, 0.5):
        return []
    rows = [(row["peer"], row["id"], row["state"]) for row in sender.get_json("/v1/bulk/messages")["messages"]]
    return [f"crew-10 lacks message {message_id} while both nodes are connected to the post; engine-7 lists {rows}"]


run_case(run_scenario)
