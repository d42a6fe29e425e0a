"""Delays the packets that the router forwards. They wait in netfilter queues, so no payload leaves the kernel."""

import multiprocessing
import os
import socket
import struct
import time
from collections import deque
from contextlib import suppress

from testbed import SO_RCVBUFFORCE, run_command

NETLINK_NETFILTER = 12
NLM_F_REQUEST = 1
# From <linux/netfilter/nfnetlink_queue.h>. The high byte of a message type is the subsystem.
MESSAGE_PACKET, MESSAGE_CONFIG, MESSAGE_VERDICT_BATCH = 0x300, 0x302, 0x303
ATTRIBUTE_COMMAND, ATTRIBUTE_PARAMETERS, ATTRIBUTE_MAX_LENGTH, ATTRIBUTE_VERDICT = 1, 2, 3, 2
COMMAND_BIND, COPY_METADATA, VERDICT_ACCEPT = 1, 1, 1
PACKET_ID_OFFSET = 24  # In the first attribute, after the netlink and netfilter headers.

FIRST_QUEUE_NUMBER = 7470
MAX_QUEUE_LENGTH = 1_000_000
TICK_S = 0.0005  # A packet's delay exceeds the configured one by up to two ticks.
MAX_PACKETS_PER_TICK = 1000


def send_request(queue_socket: socket.socket, queue_number: int, kind: int, attribute: int, value: bytes) -> None:
    body = struct.pack("!BBH", socket.AF_UNSPEC, 0, queue_number) + struct.pack("HH", 4 + len(value), attribute) + value
    body += bytes(-len(body) % 4)
    queue_socket.send(struct.pack("IHHII", 16 + len(body), kind, NLM_F_REQUEST, 0, 0) + body)


def open_queue(queue_number: int) -> socket.socket:
    queue_socket = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW | socket.SOCK_NONBLOCK, NETLINK_NETFILTER)
    queue_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    for attribute, value in (
        (ATTRIBUTE_COMMAND, struct.pack("!BxH", COMMAND_BIND, 0)),
        (ATTRIBUTE_PARAMETERS, struct.pack("!IB", 0, COPY_METADATA)),
        (ATTRIBUTE_MAX_LENGTH, struct.pack("!I", MAX_QUEUE_LENGTH)),
    ):
        send_request(queue_socket, queue_number, MESSAGE_CONFIG, attribute, value)
    return queue_socket


def run_queue(queue_socket: socket.socket, queue_number: int, delay_s: float) -> None:
    """One verdict releases every packet up to an id. The kernel forwards them inside that call."""
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(2))
    pending: deque[tuple[float, int]] = deque()  # The release time and the last packet id of each tick.
    message = bytearray(PACKET_ID_OFFSET + 4)
    while True:
        read_size = 0
        with suppress(BlockingIOError):
            for _ in range(MAX_PACKETS_PER_TICK):
                read_size = queue_socket.recv_into(message)
        now = time.monotonic()
        if read_size > 0:
            if struct.unpack_from("H", message, 4)[0] != MESSAGE_PACKET:
                raise RuntimeError(f"netfilter refused a request for queue {queue_number}: {message.hex()}")
            pending.append((now + delay_s, struct.unpack_from("!I", message, PACKET_ID_OFFSET)[0]))
        while pending and pending[0][0] <= now:
            verdict = struct.pack("!II", VERDICT_ACCEPT, pending.popleft()[1])
            send_request(queue_socket, queue_number, MESSAGE_VERDICT_BATCH, ATTRIBUTE_VERDICT, verdict)
        time.sleep(TICK_S)


def start_delay(delay_ms: float, process_count: int) -> list[multiprocessing.Process]:
    """Delays both directions of every peer until this program ends. Each pair of addresses keeps its order."""
    processes = []
    queue_numbers = range(FIRST_QUEUE_NUMBER, FIRST_QUEUE_NUMBER + process_count)
    for number in queue_numbers if delay_ms > 0 else ():
        with open_queue(number) as queue_socket:
            arguments = (queue_socket, number, delay_ms / 1e3)
            processes.append(multiprocessing.Process(target=run_queue, args=arguments, daemon=True))
            processes[-1].start()
    queues = f"--queue-balance {queue_numbers[0]}:{queue_numbers[-1]}"
    if process_count == 1:
        queues = f"--queue-num {FIRST_QUEUE_NUMBER}"
    rules = [f"-A FORWARD {option} peer-+ -j NFQUEUE {queues}\n" for option in ("-i", "-o") if processes]
    run_command("iptables-legacy-restore", input_text=f"*mangle\n{''.join(rules)}COMMIT\n")
    return processes
