#!/usr/bin/env python3
"""A MAVLink byte stream that a serial bridge splits into 32-byte datagrams must arrive in order on a lossless radio.

Each second has 8 telemetry frames of 40 bytes, then a heartbeat in its own datagram. A heartbeat that overtakes
earlier datagrams is inserted into a telemetry frame.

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
medium = [{ name = "link", type = "serial", hub = "post-1", rate_kbit = 64, delay_ms = 10 }]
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


def build_mavlink_frame(message_id, index, payload_size):
    """Returns a MAVLink 2 frame whose payload starts with `index`. The checksum is 0, since Kestrel does not
    read it.
    """
    header = bytes([0xFD, payload_size, 0, 0, index % 256, 1, 1]) + message_id.to_bytes(3, "little")
    return header + struct.pack("<I", index).ljust(payload_size, b"\x55") + bytes(2)


def main():
    schedule = []
    frames = []
    for second in range(10):
        burst_frames = [build_mavlink_frame(30, 8 * second + index, 28) for index in range(8)]
        burst = b"".join(burst_frames)
        schedule += [(second, burst[offset : offset + 32]) for offset in range(0, len(burst), 32)]
        schedule.append((second + 0.02, build_mavlink_frame(0, second, 9)))
        frames += burst_frames
    stream = b"".join(payload for _, payload in replay_datagrams(schedule, port=14550, drain_s=2))
    intact_count = sum(frame in stream for frame in frames)
    print(f"intact telemetry frames: expected {len(frames)}, got {intact_count}")
    return int(intact_count != len(frames))


if __name__ == "__main__":
    sys.exit(main())
