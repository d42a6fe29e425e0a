#!/usr/bin/env python3
"""Promise: a position replaces an older one only from the same flow.

Fault: once 1,024 flows to a peer exist, further flows share one queue, and its supersession key omits the flow. One
position that a router sends to two ports (two ground stations) then reaches only the second, on an idle 50 Mbit/s mesh.
The table is filled by 1,100 one-datagram UDP flows, such as DNS queries. --control sends 100 of them.
"""

import os
import signal
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, MESH, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

PORTS, REPORT_COUNT = (14550, 14551), 50


def check_both_flows():
    with Lab(build_pair_scenario(MESH)) as lab:
        drone, post = lab.get_pair()
        recorders = [Recorder(post.open_socket(port)) for port in (*PORTS, 5353)]
        for index in iterate_at_rate(500, 0.2 if IS_CONTROL else 2.2):
            with drone.open_socket(20000 + index) as client:
                client.sendto(b"query", (post.address, 5353))
        sender = drone.open_socket()
        # The daemon is stopped for about 1 ms, so that it reads both datagrams in one pass, as a busy daemon does.
        daemon_pid = drone.get_daemon_pid()
        for index in iterate_at_rate(10, REPORT_COUNT / 10):
            os.kill(daemon_pid, signal.SIGSTOP)
            time.sleep(0.001)
            for port in PORTS:
                sender.sendto(build_mavlink_frame(33, bytes(28), index), (post.address, port))
            os.kill(daemon_pid, signal.SIGCONT)
        time.sleep(1)
        counts = [len(recorder.arrivals) for recorder in recorders[:2]]
        print(f"received at ports {PORTS}: {counts} of {REPORT_COUNT}; sender: {drone.get_class_counters('position')}")
        return [f"expected {REPORT_COUNT} positions at each port, got {counts}"] * (min(counts) < REPORT_COUNT)


run_test(check_both_flows)
