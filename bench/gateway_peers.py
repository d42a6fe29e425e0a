"""The peers of a gateway run. Each has a network namespace, behind a veth pair that loses packets at random."""

import hashlib
import itertools
import os
import random
import select
import socket
import struct
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from pathlib import Path

import gateway_plan as schedule
from gateway_network import enter_namespace
from gateway_plan import GATEWAY, Plan, get_node_name, get_overlay_address
from testbed import SO_RCVBUFFORCE, ApiConnection, has_resource, run_command, start_process, wait_until

SO_TIMESTAMPNS, UDP_SEGMENT = 35, 103
MAX_SEGMENT_COUNT = 48
START_TIMEOUT_S = 300
TRAFFIC_START = threading.Event()


def pace_calls(rate_hz: float, callback: Callable[[int], object]) -> None:
    """Calls `callback` with 0, 1, 2 and so on in a background thread, from a random phase after TRAFFIC_START."""

    def run_loop() -> None:
        TRAFFIC_START.wait()
        start_time = time.monotonic() + random.random() / rate_hz
        for index in itertools.count():
            time.sleep(max(0, start_time + index / rate_hz - time.monotonic()))
            # The daemons stop before this process ends.
            with suppress(OSError):
                callback(index)

    threading.Thread(target=run_loop, daemon=True).start()


@dataclass
class Peer:
    index: int
    socket_path: Path
    udp_socket: socket.socket
    # For each command: its time in the schedule, and its arrival here less its departure on the gateway's clock.
    # Probes of the link are among them.
    commands: list[tuple[float, float]] = field(default_factory=list)
    rtp_sequence: int = 0
    keyframe_phase: int = field(default_factory=lambda: random.randrange(schedule.VIDEO_FRAME_RATE))

    def receive_command(self) -> None:
        payload, control_messages, _, _ = self.udp_socket.recvmsg(64, 64)
        seconds, nanoseconds = struct.unpack("qq", control_messages[0][2])
        schedule_time, send_time = schedule.COMMAND_FORMAT.unpack(payload)
        self.commands.append((schedule_time, seconds + nanoseconds * 1e-9 - send_time))

    def send_position(self, _index: int) -> None:
        self.udp_socket.sendto(bytes(200), (get_overlay_address(GATEWAY), schedule.POSITION_PORT))

    def send_video_frame(self, frame_index: int) -> None:
        """Sends H.264 slices in RTP. Each holds its frame's packet count, so that the receiver can check the frame."""
        group_index = (frame_index + self.keyframe_phase) % schedule.VIDEO_FRAME_RATE
        count = schedule.VIDEO_FRAME_PACKET_COUNTS[group_index]
        nal_header = 0x65 if group_index == 0 else 0x41
        packets = []
        for index in range(count):
            self.rtp_sequence = (self.rtp_sequence + 1) % 65536
            payload_type = 96 | (0x80 if index == count - 1 else 0)
            fields = (0x80, payload_type, self.rtp_sequence, frame_index * 3000, 1, nal_header, 0x88, count)
            packets.append(struct.pack("!BBHIIBBB", *fields).ljust(schedule.VIDEO_PACKET_SIZE, b"\xaa"))
        for first in range(0, count, MAX_SEGMENT_COUNT):
            datagrams = b"".join(packets[first : first + MAX_SEGMENT_COUNT])
            self.udp_socket.sendto(datagrams, (get_overlay_address(GATEWAY), schedule.VIDEO_PORT))

    def post_message(self, _index: int) -> None:
        with closing(ApiConnection(self.socket_path)) as connection:
            body = os.urandom(schedule.BULK_MESSAGE_SIZE)
            connection.fetch_response("POST", "/v1/outbox/gateway/logs", (201, 429), body)

    def start_traffic(self, plan: Plan) -> None:
        pace_calls(1, self.send_position)
        if plan.sends_video(self.index):
            pace_calls(schedule.VIDEO_FRAME_RATE, self.send_video_frame)
        elif plan.bulk_gb_per_hour > 0:
            pace_calls(plan.get_bulk_rate_hz(self.index), self.post_message)


def start_peer(plan: Plan, index: int, program: Path, directory: Path, stack: ExitStack) -> Peer:
    plan.write_config(index, directory)
    with enter_namespace(index):
        stack.enter_context(start_process([str(program), "--config", f"{directory}/kestrel.toml"], directory / "log"))
        udp_socket = socket.socket(type=socket.SOCK_DGRAM)
    udp_socket.bind(("", schedule.COMMAND_PORT))
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    udp_socket.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, schedule.VIDEO_PACKET_SIZE)
    peer = Peer(index, directory / "control.sock", udp_socket)
    wait_until(lambda: has_resource(peer.socket_path, "/v1/status"), f"peer {index} to start", START_TIMEOUT_S)
    return peer


def start_handshake_flood(plan: Plan, peer: int, rate_hz: int) -> None:
    """Sends initiations from an unknown key. Their MAC is valid, so only a key agreement can reject them."""
    key = hashlib.sha256(b"kestrel handshake mac" + plan.derive_public_key(GATEWAY)).hexdigest()[:32]
    body = "1" * 116
    command = f"printf '\\361{body}' | openssl mac -macopt hexkey:{key} SIPHASH"
    initiation = b"\xf1" + body.encode() + bytes.fromhex(run_command("sh", "-c", command))[:4]
    with enter_namespace(peer):
        flood_socket = socket.socket(type=socket.SOCK_DGRAM)
    flood_socket.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, len(initiation))
    destination = (plan.gateway_address, schedule.LINK_PORT)
    pace_calls(rate_hz / MAX_SEGMENT_COUNT, lambda _: flood_socket.sendto(initiation * MAX_SEGMENT_COUNT, destination))


def run_peers(
    plan: Plan, indexes: range, program: Path, directory: Path, flood_rate_hz: int
) -> dict[int, list[tuple[float, float]]]:
    """Returns the commands that each peer received. Traffic starts with the first command."""
    peers = {}
    with ExitStack() as stack, select.epoll() as poller:
        for index in indexes:
            peer = start_peer(plan, index, program, directory / get_node_name(index), stack)
            peers[peer.udp_socket.fileno()] = peer
            poller.register(peer.udp_socket, select.EPOLLIN)
        for peer in peers.values():
            peer.start_traffic(plan)
        if flood_rate_hz > 0 and 0 in indexes:
            start_handshake_flood(plan, 0, flood_rate_hz)
        if not poller.poll(START_TIMEOUT_S):
            raise TimeoutError(f"no command arrived from the gateway within {START_TIMEOUT_S} s")
        end_time = time.monotonic() + plan.end_time_s + 1
        TRAFFIC_START.set()
        # The kernel stamps and holds each arrival, so the commands are read after the run.
        time.sleep(max(0, end_time - time.monotonic()))
        while events := poller.poll(0):
            for descriptor, _ in events:
                peers[descriptor].receive_command()
    return {peer.index: peer.commands for peer in peers.values()}
