"""What every host of a gateway run derives from the same options: keys, addresses, configurations and the schedule."""

import base64
import hashlib
import struct
from dataclasses import dataclass
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

GATEWAY = -1  # The gateway's node index. Peers count from 0.
LINK_PORT = 7470
COMMAND_PORT = 9000
POSITION_PORT = 9001
VIDEO_PORT = 5600
# The send time in seconds from the start of the schedule, and on the gateway's wall clock.
COMMAND_FORMAT = struct.Struct("!dd7x")
# The schedule time of a probe, which crosses the link outside the tunnel.
PROBE_TIME = -1.0
VIDEO_FRAME_RATE = 30
VIDEO_PACKET_SIZE = 1200
# One second of a stream at 4 Mbit/s: a keyframe and 29 other frames.
VIDEO_FRAME_PACKET_COUNTS = [62] + [12] * (VIDEO_FRAME_RATE - 1)
BULK_MESSAGE_SIZE = 65536
WARMUP_S = 5
OUTAGE_S = 1
RECOVERY_S = 6


def get_node_name(node: int) -> str:
    return "gateway" if node == GATEWAY else f"peer-{node}"


def format_address(prefix: str, node: int) -> str:
    return f"{prefix}.0.1" if node == GATEWAY else f"{prefix}.{1 + node // 250}.{1 + node % 250}"


def get_overlay_address(node: int) -> str:
    return format_address("10.99", node)


def get_link_address(node: int) -> str:
    return format_address("198.18", node)


@dataclass
class Plan:
    peer_count: int
    stream_count: int
    bulk_gb_per_hour: float
    duration_s: int
    secret: str
    gateway_address: str
    configures_endpoints: bool
    shard_count: int | None
    restart_count: int
    clock_error_ms: int | None

    def __post_init__(self) -> None:
        # Commands are sent until the recovery period ends, and counted until the first kill.
        self.kill_time_s = WARMUP_S + self.duration_s
        self.end_time_s = self.kill_time_s + self.restart_count * (OUTAGE_S + RECOVERY_S)
        self.restart_times_s = range(self.kill_time_s + OUTAGE_S, self.end_time_s, OUTAGE_S + RECOVERY_S)

    def sends_video(self, peer: int) -> bool:
        return peer < self.stream_count

    def get_command_rate_hz(self, peer: int) -> int:
        return 50 if peer < min(40, self.stream_count) else 5

    def get_bulk_rate_hz(self, peer: int) -> float:
        """Shares follow Zipf's law with exponent 0.5, over the peers that send no video."""
        if self.sends_video(peer):
            return 0
        total_weight = sum((rank + 1) ** -0.5 for rank in range(self.peer_count - self.stream_count))
        share: float = (peer - self.stream_count + 1) ** -0.5 / total_weight
        return share * self.bulk_gb_per_hour * 1e9 / 3600 / BULK_MESSAGE_SIZE

    def derive_private_key(self, node: int) -> bytes:
        return hashlib.sha256(f"{self.secret}/{node}".encode()).digest()

    def derive_public_key(self, node: int) -> bytes:
        private_key = X25519PrivateKey.from_private_bytes(self.derive_private_key(node))
        return bytes(private_key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw))

    def format_peer(self, node: int) -> str:
        table = (
            f'[[peer]]\nname = "{get_node_name(node)}"\nallowed_ips = "{get_overlay_address(node)}/32"\n'
            f'public_key = "{base64.b64encode(self.derive_public_key(node)).decode()}"\n'
        )
        if node != GATEWAY and not self.configures_endpoints:
            return table
        address = self.gateway_address if node == GATEWAY else get_link_address(node)
        return table + f'paths = [{{ link = "lte", endpoint = "{address}:{LINK_PORT}" }}]\n'

    def write_config(self, node: int, directory: Path) -> None:
        directory.mkdir()
        (directory / "private.key").touch(0o600)
        (directory / "private.key").write_bytes(base64.b64encode(self.derive_private_key(node)))
        peers = range(self.peer_count) if node == GATEWAY else [GATEWAY]
        shard_key = f"shards = {self.shard_count}\n" if node == GATEWAY and self.shard_count else ""
        clock_key = f"clock_error_ms = {self.clock_error_ms}\n" if self.clock_error_ms else ""
        (directory / "kestrel.toml").write_text(
            f'[node]\nname = "{get_node_name(node)}"\naddress = "{get_overlay_address(node)}/16"\n'
            'private_key_file = "private.key"\nstate_directory = "state"\ncontrol_socket = "control.sock"\n'
            f'{shard_key}{clock_key}[[link]]\nname = "lte"\ntype = "udp"\nport = {LINK_PORT}\n'
            f'[[rule]]\nclass = "command"\nports = {COMMAND_PORT}\n'
            f'[[rule]]\nclass = "position"\nports = {POSITION_PORT}\n' + "".join(map(self.format_peer, peers))
        )
