"""Runs client programs against real daemons that kestrel-lab starts. Requires root and BIN_DIRECTORY."""

import contextlib
import ctypes
import http.client
import json
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from lib.harness import BIN_DIRECTORY, run_command, run_test, wait_until  # noqa: F401

IS_CONTROL = "--control" in sys.argv
LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNET, SO_RCVBUFFORCE, SO_SNDBUFFORCE = 0x40000000, 33, 32
TAK_GROUP, TAK_PORT, VOICE_GROUP, VOICE_PORT = "239.2.3.1", 6969, "239.192.41.1", 38801
RADIO = '{ name = "radio", type = "serial", hub = "post-1", rate_kbit = 64, delay_ms = 10 }'
DEFAULT_SIGNATURE = bytes(13) if "--signed" in sys.argv else b""
MESH = '{ name = "mesh", type = "shared", rate_kbit = 50000, delay_ms = 10 }'
BROADCAST_MESH = '{ name = "mesh", type = "shared", rate_kbit = 50000, delay_ms = 10, broadcast = true }'
LTE = '{ name = "lte", type = "access", wired = "post", rate_kbit = 20000, delay_ms = 30 }'
SATELLITE = '{ name = "satellite", type = "access", wired = "post", rate_kbit = 2000, delay_ms = 300 }'


def build_pair_scenario(*media, extra=""):
    """Returns a scenario with the peers drone-1 and post-1 on each of `media`."""
    names = json.dumps([medium.split('"')[1] for medium in media])
    return (
        f'duration_s = 900\ngroup = [{{ name = "drone", media = {names} }}, {{ name = "post", media = {names} }}]\n'
        f'medium = [{", ".join(media)}]\npeering = [{{ nodes = "drone", peers = "post" }}]\n{extra}'
    )


class Host:
    """A network namespace, held by a file descriptor."""

    def __init__(self, descriptor, processes):
        self.descriptor, self.processes = descriptor, processes
        self.namespace_path = f"/proc/{os.getpid()}/fd/{descriptor}"

    @contextlib.contextmanager
    def enter_namespace(self):
        with open("/proc/thread-self/ns/net") as original:
            if LIBC.setns(self.descriptor, CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "setns failed")
            try:
                yield
            finally:
                LIBC.setns(original.fileno(), CLONE_NEWNET)

    def run_command(self, *arguments, **options):
        return run_command("nsenter", f"--net={self.namespace_path}", *arguments, **options)

    def start_process(self, *arguments, **options):
        options.setdefault("stdin", subprocess.DEVNULL)
        self.processes.append(
            subprocess.Popen(["nsenter", f"--net={self.namespace_path}", *map(str, arguments)], **options)
        )
        return self.processes[-1]

    def open_socket(self, port=0, group=None, interface="kestrel0", family=socket.AF_INET, kind=socket.SOCK_DGRAM):
        """Returns a socket bound to `port`. With `group`, it is a member on `interface`."""
        with self.enter_namespace():
            result = socket.socket(family, kind)
            if kind == socket.SOCK_DGRAM:
                result.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
                result.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 24)
            if port:
                result.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            result.bind(("", port))
            if group:
                index = struct.pack("i", socket.if_nametoindex(interface))
                if family == socket.AF_INET:
                    result.setsockopt(
                        socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(group) + bytes(4) + index
                    )
                else:
                    result.setsockopt(
                        socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP, socket.inet_pton(family, group) + index
                    )
        return result


class Node(Host):
    def __init__(self, lab, name):
        program = (
            "import json, os, socket; socket.send_fds(socket.socket(fileno=0), [json.dumps(["
            f"socket.gethostbyname('{name}'), socket.getaddrinfo('{name}.ipv6', 0)[0][4][0], "
            "os.environ['KESTREL_CONFIG'], os.environ['KESTREL_SOCKET']]).encode()], "
            "[os.open('/proc/self/ns/net', os.O_RDONLY)])"
        )
        parent_socket, child_socket = socket.socketpair()
        lab.run_lab("exec", name, sys.executable, "-c", program, stdin=child_socket)
        message, descriptors, _, _ = socket.recv_fds(parent_socket, 4096, 1)
        super().__init__(descriptors[0], lab.processes)
        self.lab, self.name = lab, name
        self.address, self.ipv6_address, config_path, self.socket_path = json.loads(message)
        self.config_path = Path(config_path)

    def connect_api(self):
        api_socket = socket.socket(socket.AF_UNIX)
        api_socket.settimeout(5)
        api_socket.connect(self.socket_path)
        return api_socket

    def get_status(self, path="/v1/status"):
        connection = http.client.HTTPConnection("localhost")
        connection.sock = self.connect_api()
        connection.request("GET", path)
        with contextlib.closing(connection):
            return json.load(connection.getresponse())

    def get_class_counters(self, traffic_class):
        """Returns the nonzero counters of `traffic_class`."""
        counters = self.get_status()["classes"][traffic_class]
        counters.update(counters.pop("dropped_packets"))
        return {key: value for key, value in counters.items() if value and not key.endswith("bytes")}

    def get_daemon_pid(self):
        with self.connect_api() as api_socket:
            return struct.unpack("3i", api_socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]

    def reload_config(self, replacements=(), suffix="", **node_options):
        """Adds `node_options` to [node], applies each (old, new) of `replacements`, appends `suffix` and sends
        SIGHUP.
        """
        lines = [line for line in self.config_path.read_text().splitlines() if line.split(" = ")[0] not in node_options]
        index = lines.index("[node]") + 1
        lines[index:index] = [f"{key} = {json.dumps(value)}" for key, value in node_options.items()]
        text = "\n".join(lines) + "\n"
        for old, new in replacements:
            assert old in text, f"{old!r} is not in {text}"
            text = text.replace(old, new)
        self.config_path.write_text(text + suffix)
        run_command(BIN_DIRECTORY / "kestrel", "check", self.config_path)
        os.kill(self.get_daemon_pid(), signal.SIGHUP)

    def wait_for_peers(self):
        run_command(BIN_DIRECTORY / "kestrel", "--socket", self.socket_path, "wait", "--all", "--timeout", "40")

    def restart_daemon(self, downtime_s=0.5):
        self.lab.run_lab("kill", self.name)
        time.sleep(downtime_s)
        self.lab.run_lab("start", self.name)
        wait_until(self.is_ready, 15, f"start of {self.name}")

    def is_ready(self):
        try:
            return bool(self.get_status())
        except OSError:
            return False


class Lab:
    """Starts `scenario`, and stops it and every process of start_process on exit."""

    instance_count = 0

    def __init__(self, scenario):
        Lab.instance_count += 1
        self.scenario, self.processes, self.nodes = scenario, [], {}
        self.environment = {**os.environ, "KESTREL_LAB_NAME": f"client-{os.getpid()}-{Lab.instance_count}"}

    def run_lab(self, *arguments, **options):
        try:
            return run_command(BIN_DIRECTORY / "kestrel-lab", *arguments, env=self.environment, **options)
        except subprocess.CalledProcessError as error:
            raise RuntimeError(f"kestrel-lab {arguments[0]} exited with {error.returncode}: {error.stderr}") from None

    def __enter__(self):
        self.temporary_directory = tempfile.TemporaryDirectory(prefix="client-")
        self.directory = Path(self.temporary_directory.name)
        (self.directory / "scenario.toml").write_text(self.scenario)
        self.run_lab("up", self.directory / "scenario.toml", "--quiet")
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        self.run_lab("down")
        self.temporary_directory.cleanup()

    def get_node(self, name):
        if name not in self.nodes:
            self.nodes[name] = Node(self, name)
        return self.nodes[name]

    def get_pair(self, settle_s=3, **node_options):
        """Returns drone-1 and post-1, connected, after reloading both with `node_options`."""
        nodes = self.get_node("drone-1"), self.get_node("post-1")
        for node in nodes:
            if node_options:
                node.reload_config(**node_options)
        nodes[0].wait_for_peers()
        time.sleep(settle_s)
        return nodes

    def create_lan(self, prefix, *nodes):
        """Returns a tablet with the address `prefix`.100 on br0, bridged to eth0 (`prefix`.1 and up) of each of
        `nodes`.
        """
        with open("/proc/thread-self/ns/net") as original:
            if LIBC.unshare(CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
            tablet = Host(os.open("/proc/thread-self/ns/net", os.O_RDONLY), self.processes)
            LIBC.setns(original.fileno(), CLONE_NEWNET)
        tablet.address = f"{prefix}.100"
        commands = [
            "link set lo up",
            "link add br0 type bridge mcast_snooping 0",
            f"address add {tablet.address}/24 dev br0",
            "link set br0 up",
            f"route add default via {prefix}.1",
        ]
        for index in range(1, len(nodes) + 1):
            commands += [
                f"link add port{index} type veth peer name eth0 netns {nodes[index - 1].namespace_path}",
                f"link set port{index} master br0 up",
            ]
        tablet.run_command("ip", "-batch", "-", input="\n".join(commands))
        for index, node in enumerate(nodes, 1):
            node.run_command("ip", "-batch", "-", input=f"address add {prefix}.{index}/24 dev eth0\nlink set eth0 up")
        return tablet


def allow_prefix(owner, prefix):
    """Returns the replacement for reload_config that adds `prefix` to the allowed_ips of the peer `owner`."""
    return f'"{owner.address}/32"', f'"{owner.address}/32", "{prefix}"'


class Recorder:
    """Appends (monotonic_time, payload) to `arrivals` for each datagram of `udp_socket`."""

    def __init__(self, udp_socket):
        self.udp_socket, self.arrivals = udp_socket, []
        threading.Thread(target=self.receive_datagrams, daemon=True).start()

    def receive_datagrams(self):
        while True:
            payload = self.udp_socket.recv(65536)
            self.arrivals.append((time.monotonic(), payload))

    def take_payloads(self):
        arrivals, self.arrivals = self.arrivals, []
        return [payload for _, payload in arrivals]


def iterate_at_rate(rate_hz, duration_s):
    """Yields 0, 1, 2, ... at `rate_hz` for `duration_s`."""
    start_time = time.monotonic()
    for index in range(round(rate_hz * duration_s)):
        time.sleep(max(0, start_time + index / rate_hz - time.monotonic()))
        yield index


def build_event(uid, sequence, size, event_type="a-f-G-U-C", detail=""):
    """Returns a Cursor on Target event of `size` bytes whose remarks start with `sequence`."""
    prefix = (
        f'<event version="2.0" uid="{uid}" type="{event_type}"><point lat="0" lon="0"/>'
        f"<detail>{detail}<remarks>{sequence} "
    )
    suffix = "</remarks></detail></event>"
    return (prefix.ljust(size - len(suffix), "x") + suffix).encode()


def parse_event(payload):
    """Returns the (uid, sequence) of a build_event payload."""
    return payload.split(b'uid="')[1].split(b'"')[0].decode(), int(payload.split(b"<remarks>")[1].split()[0])


def build_mavlink_frame(message_id, payload, sequence=0, system_id=1, component_id=1, signature=DEFAULT_SIGNATURE):
    """Returns a MAVLink 2 frame. The checksum is 0, because the daemon does not verify it."""
    header = struct.pack("<7B", 0xFD, len(payload), bool(signature), 0, sequence & 0xFF, system_id, component_id)
    return header + message_id.to_bytes(3, "little") + payload + bytes(2) + signature


def build_indexed_frame(message_id, index, payload_size):
    """Returns a MAVLink 2 frame whose payload starts with `index`."""
    return build_mavlink_frame(message_id, struct.pack("<I", index).ljust(payload_size, b"\x55"), sequence=index)


def replay_datagrams(scenario, schedule, port, drain_s):
    """Sends each (offset_s, payload) of `schedule` from drone-1 to post-1, and returns the same for each arrival."""
    with Lab(scenario) as lab:
        drone, post = lab.get_pair(settle_s=4)
        sender, receiver = drone.open_socket(port), post.open_socket(port)
        arrivals = []
        start_time = time.monotonic()
        for offset_s, payload in [*schedule, (schedule[-1][0] + drain_s, None)]:
            while (timeout_s := start_time + offset_s - time.monotonic()) > 0:
                if select.select([receiver], [], [], timeout_s)[0]:
                    arrivals.append((time.monotonic() - start_time, receiver.recv(65536)))
            if payload is not None:
                sender.sendto(payload, (post.address, port))
        return arrivals


class RtpStream:
    """Packetizes synthetic H.264 frames as RFC 6184 fragmentation units of at most 1,200 bytes."""

    def __init__(self, udp_socket, destination):
        self.udp_socket, self.destination, self.sequence = udp_socket, destination, 0
        self.frames = []  # The (is_keyframe, packets) of each frame.

    def send_frame(self, size, is_keyframe):
        units = [bytes.fromhex("6742c01f8c8d40"), bytes.fromhex("68ce3c80")] if is_keyframe else []
        fragment_count = max(2, -(-size // 1186))
        for index in range(fragment_count):
            flags = (0x80 if index == 0 else 0) | (0x40 if index == fragment_count - 1 else 0)
            units.append(
                bytes([0x7C, flags | (5 if is_keyframe else 1), 0x88]) + os.urandom(size // fragment_count - 1)
            )
        packets = []
        for index, unit in enumerate(units, 1):
            marker = 0x80 if index == len(units) else 0
            packets.append(
                struct.pack("!BBHII", 0x80, marker | 96, self.sequence & 0xFFFF, 3000 * len(self.frames), 1) + unit
            )
            self.udp_socket.sendto(packets[-1], self.destination)
            self.sequence += 1
        self.frames.append((is_keyframe, packets))

    def list_decodable_frames(self, payloads):
        """Returns one flag for each frame: it and all frames since its keyframe are complete in `payloads`."""
        received, flags = set(payloads), []
        for is_keyframe, packets in self.frames:
            flags.append(received.issuperset(packets) and (is_keyframe or flags[-1]))
        return flags
