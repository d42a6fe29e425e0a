"""A post, a drone and a guest on one mesh, and MAVLink frames, for the cases of the command guard."""

import struct
import time

from lib_lab_clients import Network

GROUP = "239.1.1.1"


def build_frame(sequence, system_id, component_id, message_id, checksum_seed, payload):
    body = bytes([len(payload), 0, 0, sequence % 256, system_id, component_id, message_id, 0, 0]) + payload
    checksum = 0xFFFF
    for byte in body + bytes([checksum_seed]):
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x8408 if checksum & 1 else 0)
    return b"\xfd" + body + struct.pack("<H", checksum)


def build_heartbeat(sequence=0):
    return build_frame(sequence, 1, 1, 0, 50, bytes([0, 0, 0, 0, 2, 3, 81, 4, 3]))


def build_attitude(sequence):
    return build_frame(sequence, 1, 1, 30, 39, struct.pack("<I6f", sequence, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6))


def start_guard_network(stack):
    network = Network(stack)
    for index, (node, role) in enumerate((("post-1", "post"), ("drone-1", "drone"), ("guest-1", "guest")), 1):
        network.add_node(node, {"m": f"172.16.1.{index}/24"}, role=role, groups=[GROUP])
    network.start_daemons(*network.nodes)
    network.run_cli("drone-1", "wait", "post-1", "guest-1")
    return network


def count_guest_commands(network, receiver, port):
    """Sends ten COMMAND_LONG (disarm) from the guest to `port` of the drone, and returns how many `receiver` got."""
    payload = struct.pack("<7fHBBB", 0, 21196, 0, 0, 0, 0, 0, 400, 1, 1, 1)
    commands = [build_frame(sequence, 255, 190, 76, 152, payload) for sequence in range(10)]
    first_index = len(receiver.records)
    with network.open_socket("guest-1") as guest_socket:
        for command in commands:
            guest_socket.sendto(command, (network.get_address("drone-1"), port))
            time.sleep(0.1)
    time.sleep(0.5)
    return sum(datagram in commands for datagram in receiver.list_payloads()[first_index:])
