#!/usr/bin/env python3
"""A peer's messages follow its key when it is renamed.

Two vehicles swap their names in the fleet file, with their directories. The second is off at first, and engine-3 holds
a confirmed message for it, and an unread message from it. engine-3 knows both only by their certificates.
--control gives the vehicles two unused names instead.
"""

import time

from lib_member import (
    IS_CONTROL,
    deploy_fleet_files,
    generate_fleet,
    post_message,
    read_messages,
    run_case,
    send_request,
)


def check_messages(network):
    post, first, second, sender = (
        network.add_node(name).join_mesh() for name in ("post-1", "engine-1", "engine-2", "engine-3")
    )
    roles = {post: "post", first: "crew", second: "crew", sender: "crew"}
    generate_fleet(network, roles)
    for node in roles:
        deploy_fleet_files(node).start_daemon()
    sender.wait_for_contact(post, first, second)
    post_message(sender, second.name, "greeting")
    if read_messages(second, sender.name) != ["greeting"]:
        raise RuntimeError("the first message did not arrive")
    post_message(second, sender.name, "report")
    time.sleep(2)
    second.stop_daemon()
    message_id = post_message(sender, second.name, "order")

    nodes_directory = network.directory / "nodes"
    for node in (first, second):
        (nodes_directory / node.name).rename(nodes_directory / f"renamed-{node.index}")
    first.name, second.name = ("engine-11", "engine-12") if IS_CONTROL else (second.name, first.name)
    for node in (first, second):
        (nodes_directory / f"renamed-{node.index}").rename(nodes_directory / node.name)
    generate_fleet(network, roles)
    for node in (post, sender, first):
        deploy_fleet_files(node).reload_daemon()
    time.sleep(5)
    deploy_fleet_files(second).start_daemon()
    time.sleep(8)

    results = {
        "the second vehicle read": (read_messages(second, sender.name), ["order"]),
        "the first vehicle read": (read_messages(first, sender.name), []),
        "engine-3 read from the first vehicle": (read_messages(sender, first.name), []),
        "engine-3 read from the second vehicle": (read_messages(sender, second.name), ["report"]),
    }
    for name in (first.name, second.name):
        print(f"the order's state under {name}:", send_request(sender, "GET", f"/v1/outbox/{name}/log/{message_id}")[2])
    return [
        f"{label} {texts}; expected {expected}" for label, (texts, expected) in results.items() if texts != expected
    ]


run_case(check_messages)
