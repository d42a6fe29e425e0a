"""Sends numbered UDP datagrams through the tunnel and records both ends on the host's monotonic clock."""

import dataclasses
import fcntl
import hashlib
import heapq
import multiprocessing
import os
import random
import select
import socket
import struct
import time

from lib.harness import CLASS_PORTS

SO_TIMESTAMPNS, SO_RCVBUFFORCE, SIOCGIFINDEX = 35, 33, 0x8933


@dataclasses.dataclass
class Flow:
    traffic_class: str
    source: object
    receivers: list
    rate_hz: float = 50
    payload_bytes: int = 23
    address: str = None  # A multicast or anycast address. The default is the first receiver's address.

    def describe_flow(self):
        return {
            "class": self.traffic_class,
            "source": self.source.name,
            "address": self.address,
            "receivers": [node.name for node in self.receivers],
        }


def build_payload(flow_index, sequence, size):
    header = struct.pack("!BBI", 1, flow_index, sequence)
    return header + hashlib.shake_128(header).digest(size - len(header))


def open_socket(node):
    with node.enter_namespace():
        return socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)


def send_datagrams(flows, path, stop_event):
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    sockets = [open_socket(flow.source) for flow in flows]
    for udp_socket in sockets:
        udp_socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
    schedule = sorted(
        (time.monotonic() + 0.3 + random.random() / flow.rate_hz, index, 0) for index, flow in enumerate(flows)
    )
    with open(path, "w") as output:
        while not stop_event.is_set():
            due_time, index, sequence = heapq.heappop(schedule)
            time.sleep(max(0, due_time - time.monotonic()))
            flow = flows[index]
            payload = build_payload(index, sequence, flow.payload_bytes)
            destination = (flow.address or flow.receivers[0].address, CLASS_PORTS[flow.traffic_class] + index)
            try:
                sockets[index].sendto(payload, destination)
                # The time is read after sendto returns, so every age is a lower bound.
                output.write(f"{index} {sequence} {time.monotonic():.6f}\n")
            except OSError:
                pass
            heapq.heappush(schedule, (due_time + 1 / flow.rate_hz, index, sequence + 1))


def join_group(udp_socket, address, joined_index):
    """Joins the group on the current kestrel0, which each daemon start replaces. Returns the interface index."""
    try:
        request = fcntl.ioctl(udp_socket, SIOCGIFINDEX, struct.pack("16s24x", b"kestrel0"))
        index = struct.unpack_from("i", request, 16)[0]
        if index != joined_index:
            for option, interface in ((socket.IP_DROP_MEMBERSHIP, joined_index), (socket.IP_ADD_MEMBERSHIP, index)):
                if interface:
                    udp_socket.setsockopt(
                        socket.IPPROTO_IP, option, socket.inet_aton(address) + bytes(4) + struct.pack("i", interface)
                    )
        return index
    except OSError:
        return 0


def receive_datagrams(flows, path, stop_event):
    endpoints, memberships, poller = {}, {}, select.epoll()
    for index, flow in enumerate(flows):
        for node in flow.receivers:
            udp_socket = open_socket(node)
            udp_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 23)
            udp_socket.bind(("0.0.0.0", CLASS_PORTS[flow.traffic_class] + index))
            poller.register(udp_socket, select.EPOLLIN)
            endpoints[udp_socket.fileno()] = (udp_socket, index, node.name)
            if (flow.address or "").startswith("239."):
                memberships[udp_socket, flow.address] = 0
    clock_offset = sorted(time.time() - time.monotonic() for _ in range(101))[50]
    join_time = 0
    with open(path, "w") as output:
        while not stop_event.is_set():
            if time.monotonic() > join_time:
                join_time = time.monotonic() + 0.03
                for key, joined_index in memberships.items():
                    memberships[key] = join_group(*key, joined_index)
            for descriptor, _ in poller.poll(0.03):
                udp_socket, index, name = endpoints[descriptor]
                payload, ancillary, _, _ = udp_socket.recvmsg(2048, 64)
                seconds, nanoseconds = struct.unpack("2q", ancillary[0][2])
                sequence = struct.unpack_from("!I", payload, 2)[0]
                is_valid = payload == build_payload(index, sequence, flows[index].payload_bytes)
                output.write(
                    f"{index} {sequence} {seconds + nanoseconds / 1e9 - clock_offset:.6f} {name} {int(is_valid)}\n"
                )


class DatagramRecorder:
    def __init__(self, flows, output_directory):
        self.flows, self.output_directory = flows, output_directory
        self.workers = []

    def __enter__(self):
        for function, name in ((send_datagrams, "sent.txt"), (receive_datagrams, "received.txt")):
            stop_event = multiprocessing.Event()
            process = multiprocessing.Process(
                target=function, args=(self.flows, f"{self.output_directory}/{name}", stop_event), daemon=True
            )
            process.start()
            self.workers.append((process, stop_event))
        return self

    def __exit__(self, *_):
        for (process, stop_event), delay_s in zip(self.workers, (2, 0), strict=False):
            stop_event.set()
            process.join()
            time.sleep(delay_s)


def load_datagrams(output_directory):
    """Returns ({(flow, sequence): send_time}, [(flow, sequence, receive_time, node, is_valid)])."""
    with open(f"{output_directory}/sent.txt") as lines:
        send_times = {
            (int(flow), int(sequence)): float(send_time) for flow, sequence, send_time in map(str.split, lines)
        }
    with open(f"{output_directory}/received.txt") as lines:
        receptions = [
            (int(flow), int(sequence), float(receive_time), node, is_valid == "1")
            for flow, sequence, receive_time, node, is_valid in map(str.split, lines)
        ]
    return send_times, receptions


def summarize_flow(flow_index, send_times, receptions, start_time=0, end_time=float("inf")):
    """Summarizes the datagrams of one unicast or anycast flow that were sent between start_time and end_time."""
    sent = {
        sequence: value
        for (flow, sequence), value in send_times.items()
        if flow == flow_index and start_time <= value <= end_time
    }
    received = [
        (sequence, (value - sent[sequence]) * 1000, node)
        for flow, sequence, value, node, _ in receptions
        if flow == flow_index and sequence in sent
    ]
    sequences = [sequence for sequence, _, _ in received]
    boundaries = sorted([min(sent.values()), max(sent.values())] + [sent[sequence] for sequence in sequences])
    return {
        "sent_count": len(sent),
        "delivered_count": len(set(sequences)),
        "duplicate_count": len(sequences) - len(set(sequences)),
        "reordered_count": sum(second < first for first, second in zip(sequences, sequences[1:], strict=False)),
        "max_age_ms": round(max((age for _, age, _ in received), default=0), 1),
        "max_gap_s": round(max(second - first for first, second in zip(boundaries, boundaries[1:], strict=False)), 2),
        "receivers": sorted({node for _, _, node in received}),
    }
