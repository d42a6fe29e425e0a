#!/usr/bin/env python3
"""docs/field-network.md, A standby post: "A fade moves nothing: commands and voice move 300 ms after their path has
failed, video after 600 ms, and other classes after 3 s."

A drone has a TCP connection to the posts' shared address, and sends commands to it. Its link to post-1 fades for 1
s. The connection must survive. With --control no commands are sent.
"""

import socket
import threading
import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

ANYCAST_ADDRESS, PORT, FADE_S = "10.98.0.1", 8089, 1.0


def echo_bytes(listener):
    connection = listener.accept()[0]
    while content := connection.recv(4096):
        connection.sendall(content)


def test_connection_in_fade():
    with NetworkFleet(["drone", "post-1", "post-2"], media=["lte"]) as fleet:
        drone, *posts = fleet.nodes.values()
        for post in posts:
            post.extra_addresses = [ANYCAST_ADDRESS]
            fleet.add_peering(drone, post)
            fleet.set_link("lte", drone, post, delay_ms=20)
        fleet.start_daemons()
        for post in posts:
            drone.wait_for_peer(post)
            with post.enter_namespace():
                listener = socket.create_server(("", PORT))
            threading.Thread(target=echo_bytes, args=(listener,), daemon=True).start()
        time.sleep(4)
        datagrams = Probe("default", drone, posts, ANYCAST_ADDRESS).start_stream(10)
        if not IS_CONTROL:
            Probe("command", drone, posts, ANYCAST_ADDRESS).start_stream(20)
        with drone.enter_namespace():
            client = socket.create_connection((ANYCAST_ADDRESS, PORT), timeout=8)
        for delay_s, is_cut in ((3, True), (3 + FADE_S, False)):
            threading.Timer(delay_s, fleet.set_link, ("lte", drone, posts[0]), {"is_cut": is_cut}).start()
        start_time, violations = time.monotonic(), []
        try:
            while time.monotonic() - start_time < 10:
                client.sendall(b"x")
                assert client.recv(1) == b"x", "the server closed the connection"
                time.sleep(0.1)
        except OSError as error:
            violations.append(f"{error!r}, {time.monotonic() - start_time - 3:.1f} s after the fade began")
        time.sleep(2)
        print(f"default datagrams: {datagrams.summarize_period()['receiver_counts']}")
    return violations


run_test(test_connection_in_fade)
