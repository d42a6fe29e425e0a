#!/usr/bin/env python3
"""Each `default` packet to a group reaches every member, also after the sender's daemon restarts.

A lossless chain joins crew-1, post-1 and crew-2. crew-1 sends video and `default` packets to their group, and its
daemon restarts four times, within 0.3 s each. Packets that are sent 2 s or more after a restart must arrive.
--control reloads the daemon instead. --no-video leaves the video out.
"""

import contextlib
import struct
import sys
import time

from lib_certified_network import DEFAULT_PORT, IS_CONTROL, VIDEO_PORT, run_case
from lib_lab_clients import Camera, Receiver, start_periodic

GROUP = "239.192.50.1"
RESTART_COUNT, PERIOD_S, MAX_GAP_S = 4, 10, 2


class GroupSocket:
    """Ignores the errors of a host whose tunnel is absent."""

    def __init__(self, node):
        self.socket = node.open_socket()

    def sendto(self, payload, destination):
        with contextlib.suppress(OSError):
            self.socket.sendto(payload, destination)


def check_restarts(network):
    source, _, member = (network.add_node(name, name[:4], groups=[GROUP]) for name in ("crew-1", "post-1", "crew-2"))
    network.start_emulator()
    network.connect_chain(network.nodes)
    network.start_daemons()
    time.sleep(3)
    ports = {"default": DEFAULT_PORT}
    receivers = {name: Receiver(network.stack, member.open_socket(port, GROUP)) for name, port in ports.items()}
    sender, send_times = GroupSocket(source), []

    def send_packets(index):
        send_times.append(time.monotonic())
        for port in ports.values():
            sender.sendto(struct.pack("!I", index), (GROUP, port))

    start_periodic(network.stack, 0.05, send_packets)
    if "--no-video" not in sys.argv:
        Camera(network.stack, sender, (GROUP, VIDEO_PORT), 200)
    time.sleep(6)
    if any(len(receiver.records) < 80 for receiver in receivers.values()):
        raise RuntimeError("the packets do not arrive before the first restart")
    violations = []
    for _ in range(RESTART_COUNT):
        if IS_CONTROL:
            source.reload_daemon()
        else:
            source.stop_daemon()
            source.start_daemon()
        start_time = time.monotonic()
        time.sleep(PERIOD_S + 0.5)
        for name, receiver in receivers.items():
            indexes = {struct.unpack("!I", payload)[0] for payload in receiver.list_payloads()}
            delays = [when - start_time for index, when in enumerate(list(send_times)) if index not in indexes]
            gap_s = max((delay for delay in delays if 0 <= delay < PERIOD_S), default=0)
            print(f"{name}: the last lost packet was sent {gap_s:.1f} s after the restart", flush=True)
            if gap_s >= MAX_GAP_S:
                violations.append(f"{name} packets were lost for {gap_s:.1f} s after a restart")
    return violations


run_case(check_restarts)
