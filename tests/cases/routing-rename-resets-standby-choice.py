#!/usr/bin/env python3
"""docs/field-network.md, A standby post: a class "stays with that one until it fails in turn, across reloads too".

A vehicle has moved to post-2, and has a TCP connection to the posts' shared address. post-1 is back. A reload renames
post-2, and the connection must survive. --control reloads the unchanged file.
"""

import socket
import time

from lib_operator import IS_CONTROL, Host, connect_hosts, require, run_case, start_hosts

SHARED_ADDRESS, PORT = "10.98.0.1", 8089


def run_scenario():
    engine, posts = Host("engine-7", 7), [Host("post-1", 1), Host("post-2", 2)]
    for post, link_name, subnet in zip(posts, ("mesh", "lte"), ("10.100.0", "10.101.0"), strict=True):
        connect_hosts(post, engine, link_name, subnet)
        post.run_ip(f"address add {SHARED_ADDRESS}/32 dev lo")
        for host, peer in ((post, engine), (engine, post)):
            host.add_link(link_name)
            host.add_peer(peer, {link_name: f"{subnet}.{peer.index}"})
        engine.config["peer"][-1]["allowed_ips"].append(f"{SHARED_ADDRESS}/32")
    start_hosts(*posts, engine)
    time.sleep(2)
    posts[0].run_ip("link set mesh down")
    time.sleep(4)
    with posts[1].enter_namespace():
        listener = socket.create_server(("", PORT))
    with engine.enter_namespace():
        client = socket.create_connection((SHARED_ADDRESS, PORT), timeout=10)
    server = listener.accept()[0]
    server.settimeout(5)
    posts[0].run_ip("link set mesh up")
    time.sleep(4)
    client.sendall(b"a")
    require(server.recv(1) == b"a", "TCP to post-2")
    if not IS_CONTROL:
        engine.config["peer"][1]["name"] = "post-north"
    require(engine.reload_daemon(), "reload of the vehicle")
    time.sleep(2)
    try:
        client.sendall(b"b")
        server.recv(1)
    except OSError:
        error_number = client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        return [f"TCP no longer reaches post-2 after the reload; the client's error is {error_number}"]
    return []


run_case(run_scenario)
