#!/usr/bin/env python3
"""One port that repeats a peer's old handshake escapes the limit for each source, and delays vehicles behind NAT.

Promise: an unknown source may fail 20 key agreements a second for each port, "so a flood from a few addresses
leaves the bucket to the peers".
Fault: the initiation of an earlier run of the drone is repeated 50,000 times a second from one unknown port. Each copy
costs two key agreements and is ignored, which does not count as a failure, so it empties the shared bucket. The drone
then starts five times on a new port, as after a NAT change, and the post lists no path to it.
With --control one byte of the initiation differs, so the post rejects it.
"""

import socket
import statistics
import time

from lib.load import create_veth_pair, start_daemons, start_function, wait_until
from lib_guards import IS_CONTROL, run_case

ETH_P_IP, UDP_PAYLOAD_OFFSET, INITIATION_TYPE = 0x0800, 28, 0xF1
RATE_PPS, START_COUNT, TIMEOUT_S, MAX_MEDIAN_S = 50_000, 5, 15, 1


def repeat_datagram(node, datagram):
    sender = node.create_socket()
    sender.bind(("10.97.0.9", 5000))
    start_time, count = time.monotonic(), 0
    while True:
        if count <= (time.monotonic() - start_time) * RATE_PPS:
            sender.sendto(datagram, ("10.97.0.1", 7470))
            count += 1


def replace_config_text(node, old_text, new_text):
    text = open(node.config_path).read()
    assert old_text in text, f"{old_text!r} is not in {node.config_path}"
    with open(node.config_path, "w") as config_file:
        config_file.write(text.replace(old_text, new_text))


def measure_connection_time(drone, post, port):
    """Restarts drone on port, and returns the seconds until it is connected, at most TIMEOUT_S."""
    drone.stop_daemon()
    drone.write_config(post)
    replace_config_text(drone, 'type = "udp"', f'type = "udp"\nport = {port}')
    drone.start_daemon()
    assert drone.run_cli("wait", "--timeout", "20").returncode == 0, drone.read_log()
    start_time = time.monotonic()
    wait_until(lambda: drone.get_status()["peers"][0]["connected"], TIMEOUT_S)
    return round(time.monotonic() - start_time, 2)


def check_connections():
    post, drone = create_veth_pair(start=False)
    replace_config_text(post, "paths = ", "# paths = ")
    drone.run_command("ip", "address", "add", "10.97.0.9/24", "dev", "mesh0")
    capture = post.create_socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    capture.bind(("mesh0", ETH_P_IP))
    capture.settimeout(10)
    start_daemons(post, drone)
    initiation = b"\0"
    while initiation[:1] != bytes([INITIATION_TYPE]):
        initiation = capture.recv(2000)[UDP_PAYLOAD_OFFSET:]
    capture.close()
    assert measure_connection_time(drone, post, 7480) < MAX_MEDIAN_S, "the drone is slow to connect without a flood"
    if IS_CONTROL:
        initiation = initiation[:-1] + bytes([initiation[-1] ^ 1])
    flood = start_function(repeat_datagram, drone, initiation)
    time.sleep(3)
    times_s = [measure_connection_time(drone, post, 7481 + index) for index in range(START_COUNT)]
    assert flood.is_alive(), "repeat_datagram failed"
    print(f"connection times in s: {times_s} rejected_frames={post.get_status()['rejected_frames']}")
    median_s = statistics.median(times_s)
    return [f"the median connection time is {median_s} s"] if median_s > MAX_MEDIAN_S else []


run_case(check_connections)
