#!/usr/bin/env python3
"""The RTP audio of a group must arrive in order when its content moves the flow from `default` to `voice`.

Each of 25 calls sends 25 G.711 packets to port 16384 over a mesh with 10% loss. With --control the port is 38801, on
which a flow is `voice` from its first packet.
"""

import struct
import time

from lib_lab_clients import IS_CONTROL, Lab, require, run_test

GROUP, PORT = "239.192.41.1", 38801 if IS_CONTROL else 16384
CALL_COUNT = PACKET_COUNT = 25
SCENARIO = """
duration_s = 3
certificates = true
group = [{ name = "engine", count = 3, media = ["mesh"] }, { name = "post", media = ["mesh"] }]
medium = [{ name = "mesh", type = "shared", broadcast = true, rate_kbit = 20000, delay_ms = 10, loss = 0.1 }]
flow = [{ class = "position", from = "engine", to = "post", rate_hz = 1, payload_bytes = 100 }]
"""


def test_call_order(stack):
    lab = Lab(stack, SCENARIO, {"*": {"groups": [GROUP]}})
    receivers = {node: lab.open_receiver(node, PORT, GROUP) for node in ("engine-2", "engine-3", "post-1")}
    time.sleep(5)
    for call_index, udp_socket in enumerate(lab.open_sockets("engine-1", CALL_COUNT)[0]):
        for sequence in range(PACKET_COUNT):
            header = struct.pack("!BBHII", 0x80, 0, sequence, 160 * sequence, call_index)
            udp_socket.sendto(header + b"\x55" * 160, (GROUP, PORT))
            time.sleep(0.02)
        time.sleep(0.3)
    time.sleep(1)
    violations = []
    for node, receiver in receivers.items():
        headers = [struct.unpack("!BBHII", payload[:12]) for payload in receiver.list_payloads()]
        require(len(headers) > 0.8 * CALL_COUNT * PACKET_COUNT, f"{node} received only {len(headers)} packets")
        for call_index in range(CALL_COUNT):
            sequences = [header[2] for header in headers if header[4] == call_index]
            if sequences != sorted(set(sequences)):
                violations.append(f"{node} received call {call_index} in the order {sequences}")
    print(f"{len(violations)} of {CALL_COUNT * len(receivers)} received calls were out of order")
    return violations


run_test(test_call_order)
