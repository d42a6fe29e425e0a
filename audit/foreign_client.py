"""Keeps a standing queue of other people's traffic on a link, outside the tunnel, as a TCP upload does."""

import select
import socket
import time
from pathlib import Path

from audit.record import append_event

FOREIGN_PORT = 7478
PACKET_BYTES = 1200  # On the wire.
HEADER_BYTES = 28
SEQUENCE_BYTES = 8
TIMEOUT_S = 1


def acknowledge_packets() -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind(("0.0.0.0", FOREIGN_PORT))
        while True:
            udp_socket.sendto(*udp_socket.recvfrom(SEQUENCE_BYTES))


def fill_queue(address: str, window_bytes: int, duration_s: float, log_path: Path) -> None:
    """Keeps window_bytes unacknowledged, so the queue that this traffic makes is at most that long."""
    sent_sequence = acknowledged_sequence = 0
    end_time = time.monotonic() + duration_s
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
        while (remaining_s := end_time - time.monotonic()) > 0:
            is_window_full = (sent_sequence - acknowledged_sequence + 1) * PACKET_BYTES > window_bytes
            if is_window_full and select.select([udp_socket], [], [], min(TIMEOUT_S, remaining_s))[0]:
                acknowledged_sequence = max(acknowledged_sequence, int.from_bytes(udp_socket.recv(SEQUENCE_BYTES)))
                continue
            sent_sequence += 1
            payload = sent_sequence.to_bytes(SEQUENCE_BYTES).ljust(PACKET_BYTES - HEADER_BYTES)
            udp_socket.sendto(payload, (address, FOREIGN_PORT))
    append_event(log_path, kind="foreign_packets", count=acknowledged_sequence)
