#!/usr/bin/env python3
"""Promise (docs/recipes.md): programs reach a peer at its overlay address; TCP is carried in the `default` class.

Fault: none. A program sends one datagram to a group that no local program has joined, as the TAK and push-to-talk
recipes do. From then on, a TCP connect to a peer fails with ENETUNREACH on that CPU. --control leaves the datagram out.
With --route-type, the script first gives the group's route the type `multicast`, which shows the cause.
"""

import collections
import errno
import os
import socket
import sys
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, MESH, TAK_GROUP, TAK_PORT, Lab, build_event, build_pair_scenario, iterate_at_rate

TCP_PORT, CONNECT_COUNT = 7000, 10


def check_connections():
    with Lab(build_pair_scenario(MESH)) as lab:
        drone, post = lab.get_pair(groups=[TAK_GROUP])
        # The kernel caches one route for each next hop and CPU.
        os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
        server = post.open_socket(TCP_PORT, kind=socket.SOCK_STREAM)
        server.listen(CONNECT_COUNT)
        if "--route-type" in sys.argv:
            drone.run_command(*f"ip route replace multicast {TAK_GROUP} dev kestrel0 proto static metric 2000".split())
        if not IS_CONTROL:
            drone.open_socket().sendto(build_event("drone-1", 0, 200), (TAK_GROUP, TAK_PORT))
        time.sleep(1)
        results = collections.Counter()
        for _ in iterate_at_rate(1, CONNECT_COUNT):
            with drone.open_socket(kind=socket.SOCK_STREAM) as client:
                client.settimeout(3)
                results[errno.errorcode.get(client.connect_ex((post.address, TCP_PORT)), "connected")] += 1
        print(drone.run_command("ip", "route", "get", post.address))
        print(f"alerts: {drone.get_status()['alerts']}")
        return [f"expected {CONNECT_COUNT} connections, got {dict(results)}"] * (results["connected"] < CONNECT_COUNT)


run_test(check_connections)
