#!/usr/bin/env python3
"""15.7 kbit/s of MAVLink telemetry (70 frames of 28 bytes a second) must cross a lossless 23 kbit/s radio.

With --coalesce, the same bytes are sent as datagrams of 7 frames, which shows that the link can carry them.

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
medium = [{ name = "link", type = "serial", hub = "post-1", rate_kbit = 23, delay_ms = 10 }]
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
    frame_size = 28
    frames = [build_mavlink_frame(30, index, frame_size - 12) for index in range(70 * 30)]
    batch_size = 7 if "--coalesce" in sys.argv else 1
    schedule = [
        (index / 70, b"".join(frames[index : index + batch_size])) for index in range(0, len(frames), batch_size)
    ]
    arrivals = replay_datagrams(schedule, port=14550, drain_s=3)
    frame_count = sum(len(payload) for _, payload in arrivals) // frame_size
    delays_s = sorted(offset_s - struct.unpack_from("<I", payload, 10)[0] / 70 for offset_s, payload in arrivals)
    median_delay_ms = 1000 * delays_s[len(delays_s) // 2] if delays_s else float("inf")
    print(f"frames received: expected at least 99% of {len(frames)}, got {frame_count}")
    print(f"median delay: expected at most 500 ms, got {median_delay_ms:.0f} ms")
    return int(frame_count < 0.99 * len(frames) or median_delay_ms > 500)


if __name__ == "__main__":
    sys.exit(main())
