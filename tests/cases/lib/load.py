"""Daemons on veth pairs or in the lab, a 50 Hz command flow, and load generators. Requires root."""

import atexit
import contextlib
import ctypes
import http.client
import json
import multiprocessing
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time

BIN_DIRECTORY = os.path.abspath(os.environ.get("BIN_DIRECTORY", "build/release/bin"))
KESTREL, KESTRELD, KESTREL_LAB = (f"{BIN_DIRECTORY}/{name}" for name in ("kestrel", "kestreld", "kestrel-lab"))
CLONE_NEWNET, SO_TIMESTAMPNS, SO_RCVBUFFORCE = 0x40000000, 35, 33
LIBC = ctypes.CDLL(None, use_errno=True)
WORK_DIRECTORY = tempfile.mkdtemp(prefix="case-", dir="/var/tmp")
CLEANUP_STACK = contextlib.ExitStack()
CLEANUP_STACK.callback(subprocess.run, ["rm", "-rf", WORK_DIRECTORY])
atexit.register(CLEANUP_STACK.close)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
sys.stdout.reconfigure(line_buffering=True)


def run_command(*arguments, check=True, **options):
    return subprocess.run(
        [str(item) for item in arguments],
        check=check,
        capture_output=True,
        text=True,
        errors="backslashreplace",
        **options,
    )


def start_process(*arguments, **options):
    process = subprocess.Popen([str(item) for item in arguments], **options)
    CLEANUP_STACK.callback(lambda: (process.kill(), process.wait()))
    return process


def start_function(function, *arguments):
    def run_function():
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        function(*arguments)

    process = multiprocessing.Process(target=run_function, daemon=True)
    process.start()
    CLEANUP_STACK.callback(lambda: (process.kill(), process.join()))
    return process


def wait_until(predicate, timeout_s, interval_s=0.05):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def mount_tmpfs(path, options):
    os.makedirs(path, exist_ok=True)
    run_command("mount", "-t", "tmpfs", "-o", options, "case", path)
    CLEANUP_STACK.callback(run_command, "umount", "-l", path, check=False)


class UnixConnection(http.client.HTTPConnection):
    def __init__(self, path, timeout_s=60):
        super().__init__("localhost", timeout=timeout_s)
        self.path = path

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.connect(self.path)
        self.sock.settimeout(self.timeout)

    def send_request(self, method, path, body=None, headers=None):
        if headers is None:
            headers = {}
        self.request(method, path, body, headers)
        response = self.getresponse()
        return response.status, response.read(), response.headers


class Node:
    """One kestreld. Requires the attributes address, socket_path, namespace_path and pid."""

    def create_socket(self, family=socket.AF_INET, kind=socket.SOCK_DGRAM, protocol=0):
        with self.enter_namespace():
            return socket.socket(family, kind, protocol)

    @contextlib.contextmanager
    def enter_namespace(self):
        with open("/proc/thread-self/ns/net") as original, open(self.namespace_path) as target:
            assert LIBC.setns(target.fileno(), CLONE_NEWNET) == 0
            try:
                yield
            finally:
                LIBC.setns(original.fileno(), CLONE_NEWNET)

    def run_command(self, *arguments, **options):
        return run_command("nsenter", f"--net={self.namespace_path}", *arguments, **options)

    def start_process(self, *arguments, **options):
        return start_process("nsenter", f"--net={self.namespace_path}", *arguments, **options)

    def run_cli(self, *arguments, **options):
        return run_command(KESTREL, "--socket", self.socket_path, *arguments, check=False, **options)

    def send_request(self, *arguments, timeout_s=60, **options):
        with contextlib.closing(UnixConnection(self.socket_path, timeout_s)) as connection:
            return connection.send_request(*arguments, **options)

    def get_status(self):
        return json.loads(self.send_request("GET", "/v1/status")[1])

    def get_drops(self):
        return {
            name: value["dropped_packets"]
            for name, value in self.get_status()["classes"].items()
            if value["dropped_packets"]
        }

    def get_usage(self):
        status = dict(line.split(":", 1) for line in open(f"/proc/{self.pid}/status"))
        fields = open(f"/proc/{self.pid}/stat").read().rsplit(")", 1)[1].split()
        return {
            "rss_mib": int(status["VmRSS"].split()[0]) // 1024,
            "peak_mib": int(status["VmHWM"].split()[0]) // 1024,
            "cpu_s": (int(fields[11]) + int(fields[12])) / 100,
            "fd_count": len(os.listdir(f"/proc/{self.pid}/fd")),
        }


class VethNode(Node):
    def __init__(self, name, index):
        self.name, self.index, self.address = name, index, f"10.99.0.{index}"
        self.namespace = f"case-{os.getpid()}-{index}"
        self.namespace_path = f"/run/netns/{self.namespace}"
        self.directory = f"{WORK_DIRECTORY}/node{index}"
        self.state_directory, self.socket_path = f"{self.directory}/state", f"{self.directory}/control.sock"
        self.config_path, self.log_path = f"{self.directory}/kestrel.toml", f"{self.directory}/log"
        os.makedirs(self.state_directory, 0o700)
        run_command("ip", "netns", "add", self.namespace)
        CLEANUP_STACK.callback(run_command, "ip", "netns", "delete", self.namespace, check=False)
        self.run_command("ip", "link", "set", "lo", "up")
        private_key = run_command(KESTREL, "genkey").stdout
        with open(os.open(f"{self.directory}/private.key", os.O_CREAT | os.O_WRONLY, 0o600), "w") as key_file:
            key_file.write(private_key)
        self.public_key = run_command(KESTREL, "pubkey", input=private_key).stdout.strip()

    def write_config(self, peer, node_text="", extra_text="", peer_name=None):
        with open(self.config_path + ".new", "w") as config_file:
            config_file.write(f"""[node]
name = {json.dumps(self.name)}
private_key_file = "private.key"
address = ["{self.address}/16", "fd99::{self.index}/64"]
state_directory = "{self.state_directory}"
control_socket = "{self.socket_path}"
{node_text}
[[link]]
name = "mesh"
type = "udp"
interface = "mesh0"
[[peer]]
name = {json.dumps(peer_name or peer.name)}
public_key = "{peer.public_key}"
allowed_ips = ["{peer.address}/32", "fd99::{peer.index}/128", "192.168.{peer.index}.0/24"]
paths = [{{ link = "mesh", endpoint = "10.97.0.{peer.index}" }}]
{extra_text}
""")
        os.rename(self.config_path + ".new", self.config_path)

    def start_daemon(self, *prefix):
        self.process = self.start_process(
            *prefix, KESTRELD, "--config", self.config_path, stdout=open(self.log_path, "a"), stderr=subprocess.STDOUT
        )
        self.pid = self.process.pid

    def stop_daemon(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        return self.process.wait()

    def read_log(self):
        return open(self.log_path, errors="backslashreplace", newline="").read()


def create_veth_pair(rate=None, names=("post", "drone"), node_text="", extra_text="", start=True):
    """Returns two nodes on one veth link. rate is a tbf rate such as "20mbit", or None for an unshaped link."""
    first, second = VethNode(names[0], 1), VethNode(names[1], 2)
    run_command(
        "ip",
        "-n",
        first.namespace,
        "link",
        "add",
        "mesh0",
        "type",
        "veth",
        "peer",
        "name",
        "mesh0",
        "netns",
        second.namespace,
    )
    for node, peer in ((first, second), (second, first)):
        node.run_command("ip", "address", "add", f"10.97.0.{node.index}/24", "dev", "mesh0")
        node.run_command("ip", "link", "set", "mesh0", "up")
        if rate:
            node.run_command(
                "tc", "qdisc", "add", "dev", "mesh0", "root", "tbf", "rate", rate, "burst", "16k", "latency", "200ms"
            )
        node.write_config(peer, node_text, extra_text)
    if start:
        start_daemons(first, second)
    return first, second


def start_daemons(*nodes):
    for node in nodes:
        node.start_daemon()
    for node in nodes:
        result = node.run_cli("wait", "--timeout", "20")
        assert result.returncode == 0, f"kestrel wait failed: {result.stderr} {node.read_log()}"
    time.sleep(1)


MEDIA = {
    "radio": (
        'type = "serial", hub = "post-1", rate_kbit = 64, delay_ms = 10, air_packet_bytes = 252, buffer_bytes = 2048'
    ),
    "mesh": 'type = "shared", rate_kbit = 50000, delay_ms = 20, buffer_bytes = 1000000',
    "lte": 'type = "access", wired = "post", rate_kbit = 20000, delay_ms = 35, jitter_ms = 10, buffer_bytes = 1000000',
    "sat": 'type = "access", wired = "post", rate_kbit = 2000, delay_ms = 300, buffer_bytes = 300000',
}


def run_lab(*arguments, **options):
    return run_command(KESTREL_LAB, *arguments, env={"KESTREL_LAB_NAME": f"case{os.getpid()}", **os.environ}, **options)


def create_lab_pair(media=tuple(MEDIA), loss=0.1):
    """Returns post-1 and drone-1 on the listed links of scenarios/pair-smoke.toml, with the given loss ratio."""
    with open(f"{WORK_DIRECTORY}/scenario.toml", "w") as scenario_file:
        groups = ", ".join(
            f'{{ name = "{name}", count = 1, media = {json.dumps(media)} }}' for name in ("drone", "post")
        )
        links = ", ".join(f'{{ name = "{name}", {MEDIA[name]}, loss = {loss} }}' for name in media)
        scenario_file.write(
            f'description = "case"\nseed = 1\nduration_s = 3600\ngroup = [{groups}]\nmedium = [{links}]\n'
            'peering = [{ nodes = "drone", peers = "post" }]\n'
        )
    run_lab("up", f"{WORK_DIRECTORY}/scenario.toml")
    CLEANUP_STACK.callback(run_lab, "down", check=False)
    nodes = []
    for name in ("post-1", "drone-1"):
        node = Node()
        node.name = name
        node.socket_path, node.config_path, node.address = run_lab(
            "exec",
            name,
            "sh",
            "-c",
            f"echo $KESTREL_SOCKET $KESTREL_CONFIG $(grep -w {name} /etc/hosts | head -1 | cut -f1 | cut -d' ' -f1)",
        ).stdout.split()
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(node.socket_path)
            node.pid = struct.unpack("3i", connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
        node.namespace_path = f"/proc/{node.pid}/ns/net"
        node.run_cli("wait", "--timeout", "20")
        nodes.append(node)
    time.sleep(3)
    return nodes


def build_command(sequence, timestamp_ns):
    """Returns a 23-byte MAVLink 2 MANUAL_CONTROL frame whose payload is sequence and timestamp_ns."""
    return (
        bytes([0xFD, 11, 0, 0, sequence & 255, 255, 190, 69, 0, 0])
        + sequence.to_bytes(3, "little")
        + struct.pack("<Q", timestamp_ns)
        + b"\0\0"
    )


class CommandFlow:
    """Sends 50 Hz commands in a child process, and measures their age from kernel receive timestamps."""

    def __init__(self, sender, receiver, port=14550, has_new_source_ports=False):
        self.pipe, child_pipe = multiprocessing.Pipe()
        start_function(self.run_loop, child_pipe, sender, receiver, port, has_new_source_ports)

    @staticmethod
    def run_loop(pipe, sender, receiver, port, has_new_source_ports):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(2))
        inbound, outbound = receiver.create_socket(), sender.create_socket()
        inbound.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        inbound.bind(("", port))
        outbound.setblocking(False)
        ages, duplicate_count, next_time, stop_time = [], 0, time.monotonic(), None
        while stop_time is None or time.monotonic() < stop_time:
            if stop_time is None and time.monotonic() >= next_time:
                next_time += 0.02
                if has_new_source_ports:
                    outbound = sender.create_socket()
                ages.append(None)
                with contextlib.suppress(OSError):
                    outbound.sendto(build_command(len(ages) - 1, time.time_ns()), (receiver.address, port))
            readable = select.select([inbound, pipe], [], [], max(0, (stop_time or next_time) - time.monotonic()))[0]
            if inbound in readable:
                data, control, _, _ = inbound.recvmsg(100, 100)
                seconds, nanoseconds = struct.unpack("qq", control[0][2])
                sequence = int.from_bytes(data[10:13], "little")
                if sequence < len(ages):
                    duplicate_count += ages[sequence] is not None
                    ages[sequence] = (seconds * 10**9 + nanoseconds - struct.unpack("<Q", data[13:21])[0]) / 1e6
            if pipe in readable:
                pipe.recv()
                stop_time = time.monotonic() + 0.5
        inbound.close()
        pipe.send((ages, duplicate_count))

    def stop_flow(self):
        self.pipe.send(None)
        self.ages, duplicate_count = self.pipe.recv()
        received = sorted(age for age in self.ages if age is not None) or [0]
        gap = max_gap = 0
        for age in self.ages:
            gap = gap + 1 if age is None or age > 80 else 0
            max_gap = max(max_gap, gap)
        lost_count, late_count = self.ages.count(None), sum(age > 80 for age in received)
        return {
            "sent": len(self.ages),
            "lost": lost_count,
            "over_80_ms": late_count,
            "duplicates": duplicate_count,
            "miss_ratio": round((lost_count + late_count) / len(self.ages), 4),
            "max_gap_ms": max_gap * 20,
            "p50_ms": round(received[len(received) // 2], 1),
            "max_ms": round(received[-1], 1),
        }


def send_udp_load(node, address, ports, size, rate_pps, duration_s, socket_count=1, tos=0, build_payload=None):
    """Sends rate_pps datagrams a second, rotating over socket_count source ports and over ports."""
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    sockets = [node.create_socket(family) for _ in range(socket_count)]
    for item in sockets:
        item.setblocking(False)
        item.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, tos)
    payload, start_time, count = os.urandom(size), time.monotonic(), 0
    while (elapsed := time.monotonic() - start_time) < duration_s:
        due_count = min(int(elapsed * rate_pps) + 1 - count, 1000)
        if due_count <= 0:
            time.sleep(0.001)
        for _ in range(due_count):
            count += 1
            with contextlib.suppress(OSError):
                sockets[count % socket_count].sendto(
                    build_payload(count) if build_payload else payload, (address, ports[count % len(ports)])
                )
    return count
