#!/usr/bin/env python3
"""docs/field-network.md, A standby post: "A fade moves only the classes whose delay it exceeds: commands and voice move
300 ms after their path has failed, video after 600 ms, and other classes after 3 s."

A vehicle reaches post-1 by the mesh and post-2 by LTE. It sends commands to their shared address, and has an idle TCP
connection to it. The mesh interface loses its carrier for 1 s, as when Wi-Fi roams. The connection must survive.
--control sends no commands.
"""

import socket
import time
import types

from lib.load import CommandFlow
from lib_operator import IS_CONTROL, Host, connect_hosts, require, run_case, start_hosts

SHARED_ADDRESS, PORT, FADE_S = "10.98.0.1", 8089, 1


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
    time.sleep(3)
    with posts[0].enter_namespace():
        listener = socket.create_server(("", PORT))
    with engine.enter_namespace():
        client = socket.create_connection((SHARED_ADDRESS, PORT), timeout=5)
    server = listener.accept()[0]
    server.settimeout(5)
    client.sendall(b"a")
    require(server.recv(1) == b"a", "TCP to post-1")
    if not IS_CONTROL:
        CommandFlow(engine, types.SimpleNamespace(address=SHARED_ADDRESS, create_socket=posts[0].create_socket))
    time.sleep(5)
    posts[0].run_ip("link set mesh down")
    time.sleep(FADE_S)
    posts[0].run_ip("link set mesh up")
    time.sleep(4)
    try:
        client.sendall(b"b")
        server.recv(1)
    except OSError:
        error_number = client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        return [
            f"TCP no longer reaches post-1 after a carrier loss of {FADE_S} s; the client's error is {error_number}"
        ]
    return []


run_case(run_scenario)
