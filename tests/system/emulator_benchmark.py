"""Measures the lag of kestrel-lab's emulator under a packet rate that needs no daemon to produce it.

Each node sends UDP straight onto a shared medium, in bursts that the kernel segments.
Usage: emulator_benchmark.py KESTREL_LAB PACKET_RATE_HZ [OPTION OF `up`...]
"""

import os
import socket
import subprocess
import sys
import tempfile
import time

FLEET_SIZE = 20
DURATION_S = 8
PACKET_BYTES = 480
BURST_PACKET_COUNT = 16
PORT = 9000
UDP_SEGMENT = 103
SCENARIO = f"""
duration_s = {DURATION_S}
group = [{{ name = "node", count = {FLEET_SIZE}, media = ["mesh"] }}]
medium = [{{ name = "mesh", type = "shared", rate_kbit = 4e6, delay_ms = 20, node_queues = true }}]
flow = [{{ class = "command", from = "node", to = "node", pairs = {FLEET_SIZE}, rate_hz = 50, payload_bytes = 23 }}]
"""


def send_bursts(address: str, rate_hz: float) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.bind(("", PORT))
        sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, PACKET_BYTES)
        burst = bytes(PACKET_BYTES * BURST_PACKET_COUNT)
        start_time = time.monotonic()
        for index in range(int((DURATION_S + 4) * rate_hz / BURST_PACKET_COUNT)):
            time.sleep(max(start_time + index * BURST_PACKET_COUNT / rate_hz - time.monotonic(), 0))
            sender.sendto(burst, (address, PORT))


def run_benchmark(lab: str, rate_hz: float, options: list[str]) -> None:
    os.environ["KESTREL_LAB_NAME"] = f"benchmark-{os.getpid()}"
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        scenario.write(SCENARIO)
        scenario.flush()
        subprocess.run([lab, "up", scenario.name, "--traffic", "--quiet", *options], check=True)
    try:
        senders = []
        for number in range(1, FLEET_SIZE + 1):
            arguments = ["send", f"10.100.0.{number % FLEET_SIZE + 1}", str(rate_hz / FLEET_SIZE)]
            senders.append(subprocess.Popen([lab, "exec", f"node-{number}", sys.executable, __file__, *arguments]))
        for sender in senders:
            sender.wait()
        time.sleep(2)  # The experiment finishes 2 s after its traffic.
    finally:
        subprocess.run([lab, "down"], check=False)


if __name__ == "__main__":
    if sys.argv[1] == "send":
        send_bursts(sys.argv[2], float(sys.argv[3]))
    else:
        run_benchmark(sys.argv[1], float(sys.argv[2]), sys.argv[3:])
