"""Sends and receives real-time flows and clock probes, and records each packet with the kernel's timestamp."""

import contextlib
import errno
import heapq
import math
import os
import random
import selectors
import socket
import struct
import threading
import time
import zlib
from pathlib import Path

from audit.plan import CLASS_PORTS, Flow, Plan
from audit.record import PACKET_FORMAT, SECOND, is_stop_requested

IP_PKTINFO = 8
SO_RCVBUFFORCE = 33
SO_TIMESTAMPING = 37
TIMESTAMP_ON_RECEIVE = 1 << 3 | 1 << 4  # RX_SOFTWARE, SOFTWARE
TIMESTAMP_ON_SEND = 1 << 8 | 1 << 4 | 1 << 11  # TX_SCHED, SOFTWARE, OPT_TSONLY
SEQUENCE_FORMAT = struct.Struct(">Q")  # The last bytes of every payload.
VIDEO_PACKET_BYTES = 1200
GOP_FRAME_COUNT = 30
KEYFRAME_RATIO = 5
MINUTE = 60 * SECOND
PROBE_SOURCE_PORT = 7479  # An ephemeral port could be one that the receiver, which starts at the same time, needs.
PROBE_PORT = 7480
PROBE_INTERVAL_S = 0.02
TUN_INTERFACE = "kestrel0"
MEMBERSHIP_POLL_INTERVAL_S = 0.05


def measure_clock_offset() -> int:
    """Returns the wall clock minus the monotonic clock, within 5 microseconds."""
    while True:
        before, wall_time, after = time.monotonic_ns(), time.time_ns(), time.monotonic_ns()
        if after - before < 10_000:
            return wall_time - (before + after) // 2


class TimestampConverter:
    """Converts kernel timestamps from the wall clock to the monotonic clock, across steps of over a minute."""

    def __init__(self) -> None:
        self.offset = self.previous_offset = measure_clock_offset()

    def convert_timestamp(self, ancillary_data: list[tuple[int, int, bytes]]) -> int:
        data = next(
            data for level, kind, data in ancillary_data if (level, kind) == (socket.SOL_SOCKET, SO_TIMESTAMPING)
        )
        seconds, nanoseconds = struct.unpack_from("qq", data)
        timestamp: int = seconds * SECOND + nanoseconds
        offset = measure_clock_offset()
        if abs(offset - self.offset) > SECOND:
            self.previous_offset = self.offset  # Packets from before the step may still wait in any socket.
        self.offset = offset
        now = time.monotonic_ns()
        return min(timestamp - offset, timestamp - self.previous_offset, key=lambda result: abs(now - result) // MINUTE)


def compute_checksum(source_address: str, payload: bytes) -> int:
    return zlib.crc32(payload, zlib.crc32(source_address.encode()))


def open_socket(timestamp_flags: int, port: int = 0) -> socket.socket:
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPING, timestamp_flags)
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
    udp_socket.bind(("0.0.0.0", port))
    return udp_socket


class FlowSender:
    def __init__(self, plan: Plan, flow: Flow, directory: Path) -> None:
        self.flow = flow
        self.source_address = plan.nodes[flow.sender].address
        self.packet_info = struct.pack("i4s4x", 0, socket.inet_aton(self.source_address))
        self.destination = (flow.group_address or plan.nodes[flow.receiver].address, flow.port)
        self.socket = open_socket(TIMESTAMP_ON_SEND)
        self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
        self.file = (directory / f"{flow.source_name}.sent").open("ab", buffering=0)
        self.converter = TimestampConverter()
        self.sequence = time.monotonic_ns() // 1000  # Exceeds every number that an earlier process used.
        self.frame_index = random.randrange(GOP_FRAME_COUNT)

    def send_packet(self, header: bytes, size: int) -> None:
        filler = os.urandom(size - len(header) - SEQUENCE_FORMAT.size)
        payload = header + filler + SEQUENCE_FORMAT.pack(self.sequence)
        try:
            # The kernel refuses this source address while the TUN device is absent, so no other route is used.
            self.socket.sendmsg([payload], [(socket.IPPROTO_IP, IP_PKTINFO, self.packet_info)], 0, self.destination)
            _, ancillary_data, _, _ = self.socket.recvmsg(0, 256, socket.MSG_ERRQUEUE)
        except OSError as error:
            if error.errno in (errno.ENETUNREACH, errno.EHOSTUNREACH, errno.ENETDOWN, errno.EINVAL, errno.EAGAIN):
                return  # The packet did not reach the TUN device, which exists only while the daemon runs.
            raise
        timestamp = self.converter.convert_timestamp(ancillary_data)
        self.file.write(PACKET_FORMAT.pack(self.sequence, timestamp, compute_checksum(self.source_address, payload)))
        self.sequence += 1

    def send_video_frame(self) -> None:
        """Sends one H.264 frame as RTP FU-A packets."""
        is_keyframe = self.frame_index % GOP_FRAME_COUNT == 0
        size = self.flow.payload_bytes * GOP_FRAME_COUNT / (GOP_FRAME_COUNT - 1 + KEYFRAME_RATIO)
        packet_count = round(size * (KEYFRAME_RATIO if is_keyframe else 1) / VIDEO_PACKET_BYTES)
        for index in range(packet_count):
            is_last = index == packet_count - 1
            rtp_header = struct.pack(
                ">BBHII", 0x80, is_last << 7 | 96, self.sequence & 0xFFFF, self.frame_index * 3000, self.flow.port
            )
            fragment_header = bytes([0x7C, (index == 0) << 7 | is_last << 6 | (5 if is_keyframe else 1)])
            self.send_packet(rtp_header + fragment_header, VIDEO_PACKET_BYTES)
        self.frame_index += 1


def run_senders(plan: Plan, flows: list[Flow], directory: Path, duration_s: float) -> None:
    senders = [FlowSender(plan, flow, directory) for flow in {flow.port: flow for flow in flows}.values()]
    now = time.monotonic()
    queue = sorted((now + random.random() / sender.flow.rate_hz, index) for index, sender in enumerate(senders))
    while time.monotonic() < now + duration_s and not is_stop_requested(directory):
        due_time, index = queue[0]
        time.sleep(max(0, due_time - time.monotonic()))
        sender = senders[index]
        if sender.flow.traffic_class == "video":
            sender.send_video_frame()
        else:
            sender.send_packet(b"", sender.flow.payload_bytes)
        # A delayed client skips packets, so that it does not send a burst.
        heapq.heapreplace(queue, (max(due_time + 1 / sender.flow.rate_hz, time.monotonic()), index))


def send_flows(plan: Plan, node: str, directory: Path) -> None:
    flows = [flow for flow in plan.flows if flow.sender == node and not flow.is_overload]
    run_senders(plan, flows, directory, math.inf)


def send_overload(plan: Plan, node: str, directory: Path, traffic_class: str, duration_s: str) -> None:
    flows = [flow for flow in plan.flows if flow.sender == node and flow.category == f"overload.{traffic_class}"]
    run_senders(plan, flows, directory, float(duration_s))


def maintain_memberships(group_addresses: set[str]) -> None:
    """Joins the groups on each new TUN device. Every socket of the host then receives their packets."""
    while True:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket, contextlib.suppress(OSError):
            index = socket.if_nametoindex(TUN_INTERFACE)
            for address in group_addresses:
                request = struct.pack("4s4xi", socket.inet_aton(address), index)
                udp_socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, request)
            while socket.if_nametoindex(TUN_INTERFACE) == index:
                time.sleep(MEMBERSHIP_POLL_INTERVAL_S)
        time.sleep(MEMBERSHIP_POLL_INTERVAL_S)


def record_arrivals(paths_by_port: dict[int, Path]) -> None:
    selector = selectors.DefaultSelector()
    for port, path in paths_by_port.items():
        udp_socket = open_socket(TIMESTAMP_ON_RECEIVE, port)
        selector.register(udp_socket, selectors.EVENT_READ, (udp_socket, path.open("ab", buffering=0)))
    converter = TimestampConverter()
    while True:
        for key, _ in selector.select():
            udp_socket, file = key.data
            payload, ancillary_data, _, (source_address, _) = udp_socket.recvmsg(2048, 256)
            if not ancillary_data and udp_socket.getsockname()[1] < min(CLASS_PORTS.values()):
                continue  # A probe arrived before the kernel had enabled timestamps, which it does asynchronously.
            sequence = int.from_bytes(payload[-SEQUENCE_FORMAT.size :], "big")
            timestamp = converter.convert_timestamp(ancillary_data)
            file.write(PACKET_FORMAT.pack(sequence, timestamp, compute_checksum(source_address, payload)))


def receive_flows(plan: Plan, node: str, directory: Path) -> None:
    paths = {flow.port: directory / f"{flow.name}.received" for flow in plan.flows if flow.receiver == node}
    if group_addresses := {flow.group_address for flow in plan.flows if flow.receiver == node} - {""}:
        threading.Thread(target=maintain_memberships, args=(group_addresses,), daemon=True).start()
    if plan.has_separate_machines:
        for index, peer in enumerate(plan.nodes):
            if peer in plan.nodes[node].peers:
                paths[PROBE_PORT + index] = directory / f"probe.{peer}.{node}.received"
    record_arrivals(paths)


def send_probes(plan: Plan, node: str, directory: Path) -> None:
    """Sends the monotonic time, as a sequence number, to each peer's machine outside the tunnel."""
    udp_socket = open_socket(0, PROBE_SOURCE_PORT)
    port = PROBE_PORT + list(plan.nodes).index(node)
    while True:
        for peer in plan.nodes[node].peers:
            with contextlib.suppress(OSError):  # A partition may refuse the packet.
                udp_socket.sendto(SEQUENCE_FORMAT.pack(time.monotonic_ns()), (plan.nodes[peer].host_address, port))
        time.sleep(PROBE_INTERVAL_S)
