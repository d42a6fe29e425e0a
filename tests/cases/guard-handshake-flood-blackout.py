#!/usr/bin/env python3
"""Repeats of one handshake of a removed node stop the commands of an established session for 0.4 to 2 s.

Promises: established sessions keep working during a handshake flood.
Fault: one recorded initiation of a node that is not a peer is repeated 20,000 times a second for 4 s: first from 50
unknown addresses, then from the configured endpoint of an offline peer. The token buckets admit 6,000 and 8,000 key
agreements at once, and the data-plane thread performs them before it reads the frames behind them in the socket.
With --control the datagram has a wrong filter MAC.
"""

import time

from lib.load import CommandFlow, VethNode, create_veth_pair, start_daemons, start_function
from lib_guards import IS_CONTROL, run_case

RATE_PPS, DURATION_S, MAX_GAP_MS = 20_000, 4, 160
OFFLINE_ENDPOINT = ("10.97.0.4", 7999)
UNKNOWN_ENDPOINTS = [(f"10.97.0.{host}", port) for host in range(10, 60) for port in range(5000, 5010)]


def record_initiation(target):
    """Returns the first handshake message to target of a daemon whose key target does not know."""
    node = VethNode("removed", 3)
    node.write_config(target)
    text = open(node.config_path).read().replace('interface = "mesh0"', "").replace("10.97.0.1", "127.0.0.1:9000")
    with open(node.config_path, "w") as config_file:
        config_file.write(text)
    receiver = node.create_socket()
    receiver.bind(("127.0.0.1", 9000))
    receiver.settimeout(10)
    node.start_daemon()
    initiation = receiver.recv(2000)
    node.stop_daemon()
    return initiation


def repeat_datagram(node, sources, datagram):
    senders = [node.create_socket() for _ in sources]
    for sender, source in zip(senders, sources, strict=False):
        sender.bind(source)
    start_time, count = time.monotonic(), 0
    while (elapsed_s := time.monotonic() - start_time) < DURATION_S:
        if count > elapsed_s * RATE_PPS:
            time.sleep(0.0005)
            continue
        senders[count % len(senders)].sendto(datagram, ("10.97.0.1", 7470))
        count += 1


def check_commands():
    post, drone = create_veth_pair(start=False)
    post.write_config(
        drone,
        extra_text=f"""[[peer]]
name = "truck"
public_key = "{VethNode("truck", 4).public_key}"
allowed_ips = "10.99.0.4"
paths = [{{ link = "mesh", endpoint = "{OFFLINE_ENDPOINT[0]}:{OFFLINE_ENDPOINT[1]}" }}]""",
    )
    datagram = record_initiation(post)
    if IS_CONTROL:
        datagram = datagram[:-1] + bytes([datagram[-1] ^ 1])
    addresses = {address for address, _ in UNKNOWN_ENDPOINTS + [OFFLINE_ENDPOINT]}
    drone.run_command("ip", "-batch", "-", input="".join(f"address add {item}/24 dev mesh0\n" for item in addresses))
    start_daemons(post, drone)
    violations = []
    for label, sources in (("unknown sources", UNKNOWN_ENDPOINTS), ("configured endpoint", [OFFLINE_ENDPOINT])):
        flow = CommandFlow(drone, post)
        time.sleep(2)
        flood = start_function(repeat_datagram, drone, sources, datagram)
        flood.join()
        assert flood.exitcode == 0, "repeat_datagram failed"
        result = flow.stop_flow()
        print(f"{label}: {result}")
        if result["max_gap_ms"] > MAX_GAP_MS:
            violations.append(f"{label}: no command for {result['max_gap_ms']} ms, {result['lost']} lost")
    return violations


run_case(check_commands)
