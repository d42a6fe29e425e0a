#!/usr/bin/env python3
"""A CoT emergency alert must cross a lossless 64 kbit/s radio when it follows a burst of position reports.

Every 5 s, 30 supersedable reports of 720 bytes (35 kbit/s on average) precede one 480-byte alert by 20 ms.
The alert needs 60 ms of airtime.

Requires root. BIN_DIRECTORY names the directory of kestreld, kestrel and kestrel-lab.
Exit status: 0 if the bound holds, 1 if it does not, 2 for a setup error.
"""

import os
import select
import socket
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


def build_event(uid, event_type, detail, size):
    """Returns a Cursor on Target event whose remarks are padded so that it has `size` bytes."""
    prefix = f'<event version="2.0" uid="{uid}" type="{event_type}"><point lat="0" lon="0"/><detail>{detail}<remarks>'
    suffix = "</remarks></detail></event>"
    return (prefix.ljust(size - len(suffix), "x") + suffix).encode()


def main():
    round_count = 4
    schedule = []
    for round_index in range(round_count):
        offset_s = 5 * round_index
        schedule += [(offset_s, build_event(f"track-{index}", "a-n-A", "", 720)) for index in range(30)]
        schedule.append((offset_s + 0.02, build_event(f"alert-{round_index}", "b-a-o-tbl", "<emergency/>", 480)))
    arrivals = replay_datagrams(schedule, port=6969, drain_s=4)
    alert_count = sum(b"<emergency" in payload for _, payload in arrivals)
    print(f"alerts received: expected {round_count}, got {alert_count}")
    return int(alert_count != round_count)


if __name__ == "__main__":
    sys.exit(main())
