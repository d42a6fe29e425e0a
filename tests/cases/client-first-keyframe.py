#!/usr/bin/env python3
"""The first keyframe of a 0.9 Mbit/s H.264 RTP stream must cross an idle 50 Mbit/s link without loss.

The parameter sets precede the first 45 kB keyframe by 2 ms, as separate RTP packets.

Requires root. BIN_DIRECTORY names the directory of kestreld, kestrel and kestrel-lab.
Exit status: 0 if the bound holds, 1 if it does not, 2 for a setup error.
"""

import os
import select
import socket
import struct
import subprocess
import sys
import tempfile
import time

BIN_DIRECTORY = os.environ["BIN_DIRECTORY"]
os.environ.setdefault("KESTREL_LAB_NAME", f"case-{os.getpid()}")
SO_RCVBUFFORCE = 33
SCENARIO = """
duration_s = 600
group = [{ name = "drone", media = ["link"] }, { name = "post", media = ["link"] }]
medium = [{ name = "link", type = "shared", rate_kbit = 50000, delay_ms = 20 }]
peering = [{ nodes = "drone", peers = "post" }]
"""


def run_lab(*arguments, stdin=None):
    result = subprocess.run([f"{BIN_DIRECTORY}/kestrel-lab", *arguments], stdin=stdin, capture_output=True, text=True)
    if result.returncode != 0:
        print(f"kestrel-lab {arguments[0]} exited with {result.returncode}: {result.stderr}", file=sys.stderr)
        sys.exit(2)


def open_udp_socket(node, port):
    """Returns a UDP socket in the network namespace of `node`, bound to `port`, and the node's overlay address."""
    program = (
        "import socket; udp = socket.socket(type=socket.SOCK_DGRAM); "
        f"socket.send_fds(socket.socket(fileno=0), [socket.gethostbyname('{node}').encode()], [udp.fileno()])"
    )
    parent_socket, child_socket = socket.socketpair()
    run_lab("exec", node, sys.executable, "-c", program, stdin=child_socket)
    address, descriptors, _, _ = socket.recv_fds(parent_socket, 64, 1)
    udp_socket = socket.socket(fileno=descriptors[0])
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 23)
    udp_socket.bind(("", port))
    return udp_socket, address.decode()


def replay_datagrams(schedule, port, drain_s):
    """Sends each (offset_s, payload) of `schedule` from drone-1 to post-1. Returns (offset_s, payload) of each
    arrival.
    """
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario_file:
        scenario_file.write(SCENARIO)
        scenario_file.flush()
        run_lab("up", scenario_file.name, "--quiet")
    try:
        run_lab("exec", "drone-1", f"{BIN_DIRECTORY}/kestrel", "wait", "--all", "--timeout", "30")
        sender, _ = open_udp_socket("drone-1", port)
        receiver, destination = open_udp_socket("post-1", port)
        time.sleep(4)
        arrivals = []
        start_time = time.monotonic()
        for offset_s, payload in [*schedule, (schedule[-1][0] + drain_s, None)]:
            while (timeout_s := start_time + offset_s - time.monotonic()) > 0:
                if select.select([receiver], [], [], timeout_s)[0]:
                    arrivals.append((time.monotonic() - start_time, receiver.recv(65536)))
            if payload is not None:
                sender.sendto(payload, (destination, port))
        return arrivals
    finally:
        run_lab("down")


def build_schedule(frame_count):
    schedule = []

    def append_packet(offset_s, frame_index, has_marker, payload):
        header = struct.pack(">BBHII", 0x80, 96 | has_marker << 7, len(schedule), frame_index * 3600, 1)
        schedule.append((offset_s, header + payload))

    for frame_index in range(frame_count):
        offset_s = frame_index / 25
        is_keyframe = frame_index % 30 == 0
        if is_keyframe:
            append_packet(offset_s, frame_index, False, bytes([0x67, 66, 0, 31]) + b"\x55" * 12)
            append_packet(offset_s, frame_index, False, bytes([0x68, 0xCE, 0x3C, 0x80]))
        fragment_count = 38 if is_keyframe else 3
        for fragment_index in range(fragment_count):
            is_last = fragment_index == fragment_count - 1
            fu_header = (5 if is_keyframe else 1) | (fragment_index == 0) << 7 | is_last << 6
            append_packet(offset_s + 0.002, frame_index, is_last, bytes([0x7C, fu_header]) + b"\x88" * 1186)
    return schedule


def main():
    schedule = build_schedule(frame_count=60)
    arrivals = replay_datagrams(schedule, port=5600, drain_s=1)
    print(f"RTP packets received: expected {len(schedule)}, got {len(arrivals)}")
    return int(len(arrivals) != len(schedule))


if __name__ == "__main__":
    sys.exit(main())
