"""Extends lib.harness with per-node links, link options, omitted paths, serial radios and a simple datagram probe."""

import contextlib
import json
import multiprocessing
import os
import pty
import random
import select
import socket
import struct
import sys
import threading
import time
import tty
from collections import deque

from lib import harness
from lib.harness import CLASS_PORTS

IS_CONTROL = "--control" in sys.argv
SO_TIMESTAMPNS = 35


class NetworkNode(harness.Node):
    """media lists the UDP links of this node. learned_paths holds (peer name, link name) pairs that `paths` omits."""

    def __init__(self, fleet, name, index):
        super().__init__(fleet, name, index)
        self.media, self.link_options, self.learned_paths, self.radios = list(fleet.media), {}, set(), {}
        self.served_prefixes, self.extra_paths = [], []

    def wipe_disk(self):
        """These tests inject no disk faults, so the state directory stays on the fleet's tmpfs."""

    def write_config(self):
        options = {
            "name": self.name,
            "private_key_file": "private.key",
            "state_directory": str(self.disk / "state"),
            "address": [f"{self.address}/16"] + [format_host_prefix(address) for address in self.extra_addresses],
            "control_socket": str(self.socket_path),
            **self.node_options,
        }
        if self.groups:
            options["groups"] = self.groups
        lines = ["[node]"] + format_options(options) + ["[bulk]"] + format_options(self.bulk_options)
        for medium in self.media:
            link = {"name": medium, "type": "udp", "interface": medium, **self.link_options.get(medium, {})}
            if medium == "mesh":
                link.setdefault("broadcast", f"10.{100 + self.fleet.media.index(medium)}.0.255")
            lines += ["[[link]]"] + format_options(link)
        for name, radio in self.radios.items():
            lines += ["[[link]]"] + format_options(
                {
                    "name": name,
                    "type": "serial",
                    "device": radio.devices[self.name],
                    "baud": 115200,
                    "rate_kbit": radio.rate_kbit,
                    "multipoint": len(radio.devices) > 2,
                }
            )
        for peer in (self.fleet.nodes[name] for name in self.peer_names):
            paths = [
                f'{{ link = "{medium}", endpoint = "10.{100 + self.fleet.media.index(medium)}.0.{peer.index}" }}'
                for medium in self.media
                if medium in peer.media and (peer.name, medium) not in self.learned_paths
            ]
            paths += [
                f'{{ link = "{name}" }}'
                for name in self.radios
                if name in peer.radios and (peer.name, name) not in self.learned_paths
            ]
            prefixes = [format_host_prefix(address) for address in [peer.address] + peer.extra_addresses]
            lines += ["[[peer]]"] + format_options(
                {"name": peer.name, "public_key": peer.public_key, "allowed_ips": prefixes + peer.served_prefixes}
            )
            lines.append(f"paths = [{', '.join(paths + self.extra_paths)}]")
        for traffic_class, port in CLASS_PORTS.items():
            lines += ["[[rule]]", f'class = "{traffic_class}"', 'protocol = "udp"', f'ports = "{port}-{port + 999}"']
        (self.directory / "new.toml").write_text("\n".join(lines) + "\n" + self.extra_config)
        (self.directory / "new.toml").rename(self.directory / "kestrel.toml")

    def get_peer_status(self, peer):
        return self.request_json("GET", f"/v1/peers/{peer.name}")[1]

    def list_paths(self, peer):
        return [(path["link"], path["state"]) for path in self.get_peer_status(peer).get("paths", [])]

    def has_live_route(self, peer):
        return any(link.startswith("via ") and state == "alive" for link, state in self.list_paths(peer))


def format_host_prefix(address):
    return f"{address}/{128 if ':' in address else 32}"


def format_options(options):
    return [f"{key} = {json.dumps(value)}" for key, value in options.items()]


harness.Node = NetworkNode


class Radio:
    """A full-duplex serial radio on pseudoterminals. Each member hears every other member's frames."""

    def __init__(self, name, nodes, rate_kbit=64, delay_ms=10, loss=0.0):
        self.rate_kbit, self.delay_ms, self.loss = rate_kbit, delay_ms, multiprocessing.Value("d", loss, lock=False)
        self.devices, self.masters, self.slaves = {}, [], []
        for node in nodes:
            master, slave = pty.openpty()
            tty.setraw(slave)
            os.set_blocking(master, False)
            self.masters.append(master)
            self.slaves.append(slave)
            self.devices[node.name] = os.ttyname(slave)
            node.radios[name] = self
        self.process = multiprocessing.Process(target=self.forward_frames, daemon=True)
        self.process.start()

    def forward_frames(self):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(2))
        buffers = {master: b"" for master in self.masters}
        queues = {master: deque() for master in self.masters}
        transmit_end_times = {master: 0 for master in self.masters}
        while True:
            due_time = min((queue[0][0] for queue in queues.values() if queue), default=time.monotonic() + 0.1)
            for master in select.select(self.masters, [], [], max(0, due_time - time.monotonic()))[0]:
                *frames, buffers[master] = (buffers[master] + os.read(master, 4096)).split(b"\0")
                for frame in frames:
                    transmit_end_times[master] = max(transmit_end_times[master], time.monotonic()) + (
                        len(frame) + 1
                    ) * 8 / (self.rate_kbit * 1000)
                    queues[master].append((transmit_end_times[master] + self.delay_ms / 1000, frame + b"\0"))
            for source, queue in queues.items():
                while queue and queue[0][0] <= time.monotonic():
                    frame = queue.popleft()[1]
                    for master in self.masters:
                        if master != source and random.random() >= self.loss.value:
                            with contextlib.suppress(BlockingIOError):
                                os.write(master, frame)


class NetworkFleet(harness.Fleet):
    def add_all_peerings(self):
        nodes = list(self.nodes.values())
        for index, first in enumerate(nodes):
            for second in nodes[index + 1 :]:
                self.add_peering(first, second)

    def start_daemons(self):
        for node in self.nodes.values():
            node.start_daemon(is_new_boot=True, should_wait=False)
        for node in self.nodes.values():
            harness.wait_until(
                lambda: node.process.poll() is not None or node.send_request("GET", "/v1/status")[0] == 200,
                15,
                f"start of {node.name}",
            )
            if node.process.poll() is not None:
                raise RuntimeError(f"{node.name} did not start: {node.log_path.read_text()}")


class Probe:
    """Sends numbered datagrams of one class from source to address, and records the receptions at each receiver."""

    next_port_offset = 0

    def __init__(self, traffic_class, source, receivers, address=None, payload_bytes=23):
        Probe.next_port_offset += 1
        self.destination = (address or receivers[0].address, CLASS_PORTS[traffic_class] + Probe.next_port_offset)
        self.payload_bytes, self.send_times, self.receptions = payload_bytes, [], []
        self.is_sending, self.sender_thread, self.receiver_names = False, None, {}
        family = socket.AF_INET6 if ":" in self.destination[0] else socket.AF_INET
        with source.enter_namespace():
            self.send_socket = socket.socket(family, socket.SOCK_DGRAM)
        for node in receivers:
            with node.enter_namespace():
                receive_socket = socket.socket(family, socket.SOCK_DGRAM)
                receive_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
                receive_socket.bind(("", self.destination[1]))
                index = socket.if_nametoindex("kestrel0")
            if self.destination[0].startswith("239."):
                receive_socket.setsockopt(
                    socket.IPPROTO_IP,
                    socket.IP_ADD_MEMBERSHIP,
                    socket.inet_aton(self.destination[0]) + bytes(4) + struct.pack("i", index),
                )
            elif self.destination[0].startswith("ff"):
                receive_socket.setsockopt(
                    socket.IPPROTO_IPV6,
                    socket.IPV6_JOIN_GROUP,
                    socket.inet_pton(family, self.destination[0]) + struct.pack("I", index),
                )
            self.receiver_names[receive_socket] = node.name
        threading.Thread(target=self.receive_datagrams, daemon=True).start()

    def receive_datagrams(self):
        while True:
            for receive_socket in select.select(list(self.receiver_names), [], [])[0]:
                payload, ancillary, _, _ = receive_socket.recvmsg(65536, 64)
                seconds, nanoseconds = struct.unpack("2q", ancillary[0][2])
                self.receptions.append(
                    (
                        struct.unpack_from("!I", payload)[0],
                        seconds + nanoseconds / 1e9,
                        self.receiver_names[receive_socket],
                    )
                )

    def send_datagram(self):
        with contextlib.suppress(OSError):
            self.send_socket.sendto(
                struct.pack("!I", len(self.send_times)).ljust(self.payload_bytes, b"x"), self.destination
            )
        # The time is read after sendto returns, so every age is a lower bound.
        self.send_times.append(time.time())

    def start_stream(self, rate_hz):
        def send_stream():
            due_time = time.monotonic()
            while self.is_sending:
                self.send_datagram()
                due_time += 1 / rate_hz
                time.sleep(max(0, due_time - time.monotonic()))

        self.is_sending = True
        self.sender_thread = threading.Thread(target=send_stream, daemon=True)
        self.sender_thread.start()
        return self

    def stop_stream(self):
        self.is_sending = False
        self.sender_thread.join()

    def summarize_period(self, start_time=0, end_time=float("inf"), receiver=None):
        """Summarizes the datagrams that were sent between start_time and end_time, which are values of time.time()."""
        sent = {
            sequence: value for sequence, value in enumerate(list(self.send_times)) if start_time <= value <= end_time
        }
        received = [
            (sequence, (value - sent[sequence]) * 1000, name)
            for sequence, value, name in list(self.receptions)
            if sequence in sent and (receiver is None or name == receiver.name)
        ]
        sequences, ages = [entry[0] for entry in received], sorted(entry[1] for entry in received)
        names = [name for _, _, name in sorted(received)]
        boundaries = sorted([min(sent.values()), max(sent.values())] + [sent[sequence] for sequence in sequences])
        return {
            "sent_count": len(sent),
            "delivered_count": len(set(sequences)),
            "duplicate_count": len(sequences) - len(set(sequences)),
            "reordered_count": sum(second < first for first, second in zip(sequences, sequences[1:], strict=False)),
            "median_age_ms": round(ages[len(ages) // 2], 1) if ages else None,
            "max_age_ms": round(ages[-1], 1) if ages else None,
            "max_gap_s": round(
                max(second - first for first, second in zip(boundaries, boundaries[1:], strict=False)), 2
            ),
            "receiver_counts": {name: names.count(name) for name in sorted(set(names))},
            "receiver_change_count": sum(first != second for first, second in zip(names, names[1:], strict=False)),
        }

    def measure_period(self, duration_s, settle_s=1.0, receiver=None):
        """Returns the summary of the datagrams that a running stream sends in the next duration_s."""
        start_time = time.time()
        time.sleep(duration_s + settle_s)
        return self.summarize_period(start_time, start_time + duration_s, receiver)
