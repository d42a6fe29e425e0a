#!/usr/bin/env python3
"""After a power loss, an inbox opens when its peer answers, and delivered messages can be read.

In a cellular fleet of more than idle_peers nodes, engine-8 has five unread messages from engine-7. Both lose power, get
new link addresses and connect to the post. The reader must get the messages within 60 s. --control keeps the addresses.
"""

import signal

from lib_certified_store import IS_CONTROL, run_case, start_cellular_fleet, wait_until
from lib_operator import require

MESSAGE_COUNT, TIMEOUT_S = 5, 60


def run_scenario(fleet):
    post, sender, receiver = start_cellular_fleet(fleet)
    for index in range(MESSAGE_COUNT):
        sender.post_message(receiver.name, "orders", b"%d" % index)
    require(wait_until(lambda: sender.get_bulk_counts()["delivered"] == MESSAGE_COUNT, 20), "no delivery")
    endpoint_path = sender.state_directory / "endpoints"
    has_endpoint = wait_until(lambda: endpoint_path.exists() and receiver.public_key in endpoint_path.read_text(), 30)
    require(has_endpoint, "the sender has not stored the receiver's endpoint")
    for node in (sender, receiver):
        node.stop_daemon(signal.SIGKILL)
    for node in (sender, receiver):
        node.change_boot_id()
        if not IS_CONTROL:
            node.set_host_address(50 + node.index)
        node.start_daemon()
        node.wait_for_peers(post)
    messages = receiver.drain_inbox(sender.name, "orders", TIMEOUT_S, MESSAGE_COUNT)
    if len(messages) == MESSAGE_COUNT:
        return []
    status, _, headers = receiver.send_request("GET", f"/v1/inbox/{sender.name}/orders")
    return [f"{len(messages)} of {MESSAGE_COUNT} messages were read in {TIMEOUT_S} s; GET answers {status} {headers}"]


run_case(run_scenario)
