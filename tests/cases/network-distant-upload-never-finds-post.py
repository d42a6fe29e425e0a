#!/usr/bin/env python3
"""A confirmed message to the role `post` must reach a post that is five lossless hops away.

The chain is post-1, crew-1, ..., crew-5, with certificates and no [[peer]] tables. crew-5 stores one message for
`post`, with `lifetime_s = 60`. With --control it first sends ICMP echo requests to the post.
"""

import json
import time

from lib_certified_network import IS_CONTROL, poll_until, run_case

LIFETIME_S = 60


def check_upload(network):
    post = network.add_node("post-1", "post")
    *_, sender = (network.add_node(f"crew-{index}") for index in range(1, 6))
    sender.tables += f"[bulk]\nlifetime_s = {LIFETIME_S}\n"
    network.start_emulator()
    network.connect_chain(network.nodes)
    network.start_daemons()
    time.sleep(10)
    for node, neighbor in zip(network.nodes, network.nodes[1:], strict=False):
        node.wait_for_contact(neighbor)
    if IS_CONTROL:
        sender.wait_for_contact(post)
    status_code, body = sender.request_api("POST", "/v1/outbox/post/logs", b"sensor log")
    if status_code != 201:
        raise RuntimeError(f"the POST returned {status_code}: {body}")

    def get_state():
        return json.loads(sender.request_api("GET", f"/v1/outbox/post/logs/{json.loads(body)['id']}")[1])["state"]

    poll_until(lambda: get_state() != "stored", LIFETIME_S + 10, 1)
    print(f"the message is {get_state()}")
    return (
        []
        if get_state() == "delivered"
        else [f"the confirmed message is {get_state()}, although a route of five hops was up throughout"]
    )


run_case(check_upload)
