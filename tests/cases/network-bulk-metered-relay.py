#!/usr/bin/env python3
"""Promise: a confirmed bulk message arrives within its lifetime, also through a relay.

Fault: two vehicles are behind carrier NAT on LTE with `metered = true`, and both are connected to the post. A
stored bulk message does not count as traffic in the route search, so metered hops are never offered and the message
expires. With --control, one `default` datagram to the same peer follows the post, and the message arrives over the
same links.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

LIFETIME_S = 45


def test_bulk_through_metered_relay():
    with NetworkFleet(["post", "engine-1", "engine-2"], media=["lte"]) as fleet:
        post, sender, receiver = fleet.nodes.values()
        fleet.add_all_peerings()
        for vehicle, other in ((sender, receiver), (receiver, sender)):
            vehicle.link_options["lte"] = {"metered": True}
            vehicle.bulk_options["lifetime_s"] = LIFETIME_S
            vehicle.learned_paths.add((other.name, "lte"))
            post.learned_paths.add((vehicle.name, "lte"))
            fleet.set_link("lte", post, vehicle, delay_ms=20, rate_kbit=10000)
        fleet.start_daemons()
        sender.wait_for_peer(post)
        receiver.wait_for_peer(post)
        time.sleep(3)
        status, message_id = sender.post_message(receiver, "orders", b"move to the north flank")
        if status != 201:
            raise RuntimeError(f"POST returned {status}; expected 201")
        if IS_CONTROL:
            Probe("default", sender, [receiver]).send_datagram()
        start_time = time.monotonic()
        status, _, payload = receiver.send_request(
            "GET", f"/v1/inbox/{sender.name}/orders?timeout_ms={(LIFETIME_S + 3) * 1000}", timeout_s=LIFETIME_S + 10
        )
        state = sender.get_message_state(receiver, "orders", message_id)
        print(f"GET returned {status} after {time.monotonic() - start_time:.1f} s; sender reports {state}")
        print("paths:", sender.list_paths(receiver))
    return (
        []
        if payload == b"move to the north flank"
        else [
            f"the confirmed message did not arrive in its lifetime of {LIFETIME_S} s, although both ends reach the post"
        ]
    )


run_test(test_bulk_through_metered_relay)
