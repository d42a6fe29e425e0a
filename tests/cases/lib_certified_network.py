"""Runs certified kestreld processes in network namespaces on emulated links, for the network-*.py cases.

Requires root and g++. BIN_DIRECTORY names the directory of kestreld and kestrel.
A case exits with 1 if the bug shows, 0 if it does not, and 2 if its setup failed.
"""

import contextlib
import ctypes
import fcntl
import http.client
import itertools
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import lib_member
from lib_member import get_program, run_command, run_kestrel, wait_until

IS_CONTROL = "--control" in sys.argv
CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
SO_RCVBUFFORCE = 33
LIBC = ctypes.CDLL(None, use_errno=True)
COMMAND_PORT, VOICE_PORT, POSITION_PORT, VIDEO_PORT, DEFAULT_PORT = 20000, 21000, 22000, 23000, 24000
RULE_TABLES = "".join(
    f'[[rule]]\nclass = "{name}"\nprotocol = "udp"\nports = "{port}-{port + 999}"\n'
    for name, port in (("command", 20000), ("voice", 21000), ("position", 22000), ("video", 23000), ("default", 24000))
)


def poll_until(predicate, timeout_s, interval_s=0.1):
    """Returns whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def drain_socket(udp_socket):
    """Returns the payloads of the queued datagrams."""
    payloads = []
    with contextlib.suppress(BlockingIOError):
        while True:
            payloads.append(udp_socket.recv(65536, socket.MSG_DONTWAIT))
    return payloads


def format_keys(fields):
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items())


class Node:
    """A host with the overlay address 10.99.0.INDEX, and the address 10.(100+M).0.INDEX on medium M."""

    def __init__(self, network, name, role, media, node_keys):
        self.network, self.name, self.role, self.index = network, name, role, len(network.nodes) + 1
        self.media, self.node_keys, self.link_keys, self.tables = media, node_keys, {}, RULE_TABLES
        self.address, self.process = f"10.99.0.{self.index}", None
        self.namespace = f"net-{os.getpid()}-{self.index}"
        self.directory = network.directory / name
        self.socket_path = self.directory / "api.sock"
        self.directory.mkdir()
        run_command("ip", "netns", "add", self.namespace)
        network.stack.callback(run_command, "ip", "netns", "delete", self.namespace)
        network.stack.callback(self.stop_daemon, signal.SIGKILL)
        private_key = run_kestrel("genkey").stdout
        (self.directory / "private.key").write_text(private_key)
        (self.directory / "private.key").chmod(0o600)
        self.public_key = run_kestrel("pubkey", input=private_key).stdout.strip()
        self.sign_certificate()

    def sign_certificate(self, *options):
        arguments = ("--name", self.name, "--role", self.role, "--public-key", self.public_key, *options)
        certificate = self.network.run_ca("sign", *arguments, "--address", f"{self.address}/16").stdout
        (self.directory / "node.crt").write_text(certificate)

    def get_link_address(self, medium):
        return f"10.{100 + self.network.media.index(medium)}.0.{self.index}"

    @contextlib.contextmanager
    def enter_namespace(self):
        with open("/proc/thread-self/ns/net") as own_file, open(f"/run/netns/{self.namespace}") as target_file:
            if LIBC.setns(target_file.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), f"setns failed for {self.namespace}")
            try:
                yield
            finally:
                LIBC.setns(own_file.fileno(), CLONE_NEWNET)

    def run_ip(self, *commands):
        run_command("ip", "-n", self.namespace, "-batch", "-", input="\n".join(commands))

    def open_socket(self, port=0, *groups):
        """Returns a UDP socket in this namespace that is bound to `port` and has joined `groups`."""
        with self.enter_namespace():
            udp_socket = socket.socket(type=socket.SOCK_DGRAM)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 22)
        udp_socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
        udp_socket.bind(("", port))
        for group in groups:
            request = socket.inet_aton(group) + socket.inet_aton(self.address)
            udp_socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, request)
        return udp_socket

    def write_config(self):
        """A medium whose name starts with `mesh` carries broadcasts. On any other, the node lists the posts."""
        fields = {"name": self.name, "private_key_file": "private.key", "address": f"{self.address}/16"}
        fields |= {"state_directory": "state", "control_socket": str(self.socket_path), "certificate_file": "node.crt"}
        text = "[node]\n" + format_keys(
            fields | {"authority_files": [f"{self.network.directory}/ca/ca.crt"]} | self.node_keys
        )
        for medium in self.media:
            link = {"name": medium, "type": "udp", "interface": medium}
            if medium.startswith("mesh"):
                link["broadcast"] = self.get_link_address(medium).rsplit(".", 1)[0] + ".255"
            else:
                posts = [node for node in self.network.nodes if node.role == "post" and medium in node.media]
                link["posts"] = [post.get_link_address(medium) for post in posts if post is not self]
            text += "[[link]]\n" + format_keys(link | self.link_keys.get(medium, {}))
        (self.directory / "kestrel.toml").write_text(text + self.tables)

    def start_daemon(self, waits=True):
        self.write_config()
        with open(self.directory / "log", "a") as log_file, self.enter_namespace():
            command = [get_program("kestreld"), "--config", self.directory / "kestrel.toml"]
            self.process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        if waits:
            self.wait_for_daemon()

    def wait_for_daemon(self):
        if self.run_cli("wait", "--timeout", 30).returncode != 0:
            raise RuntimeError(f"the daemon of {self.name} did not start:\n{self.read_log()}")

    def stop_daemon(self, signal_number=signal.SIGTERM):
        if self.process:
            self.process.send_signal(signal.SIGCONT)
            self.process.send_signal(signal_number)
            self.process.wait()
            self.process = None

    def reload_daemon(self):
        self.write_config()
        reload_count = self.read_log().count("reloaded ")
        self.process.send_signal(signal.SIGHUP)
        wait_until(lambda: self.read_log().count("reloaded ") > reload_count, f"the reload of {self.name}")

    def run_cli(self, *arguments):
        return run_kestrel("--socket", self.socket_path, *arguments, check=False)

    def request_api(self, method, path, body=None):
        """Returns the status code and the body of the response."""
        connection = http.client.HTTPConnection("localhost", timeout=20)
        with contextlib.closing(connection):
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.settimeout(20)
            connection.sock.connect(str(self.socket_path))
            connection.request(method, path, body)
            response = connection.getresponse()
            return response.status, response.read()

    def get_status(self):
        return json.loads(self.request_api("GET", "/v1/status")[1])

    def find_peer(self, name):
        return next((peer for peer in self.get_status()["peers"] if peer["name"] == name), None)

    def read_log(self):
        path = self.directory / "log"
        return path.read_text() if path.exists() else ""

    def can_ping(self, other):
        command = ("ip", "netns", "exec", self.namespace, "ping", "-n", "-c1", "-W0.5", other.address)
        return run_command(*command, check=False).returncode == 0

    def wait_for_contact(self, *others):
        for other in others:
            wait_until(lambda: self.can_ping(other), f"a ping from {self.name} to {other.name}")


class Network:
    """Call add_node for each node, and then start_emulator, set_link and start_daemons. All links are cut at first."""

    def __init__(self, stack):
        self.stack, self.nodes, self.media = stack, [], []
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="net-")))
        self.run_ca("init")

    def run_ca(self, subcommand, *arguments):
        return run_kestrel("ca", subcommand, "--directory", self.directory / "ca", *arguments)

    def add_node(self, name, role="crew", media=("mesh",), **node_keys):
        self.media += [medium for medium in media if medium not in self.media]
        self.nodes.append(Node(self, name, role, media, node_keys))
        return self.nodes[-1]

    def start_emulator(self):
        program = os.environ.get("LINK_EMULATOR")
        if not program:
            program = self.directory / "link_emulator"
            run_command(
                "g++", "-std=c++20", "-O1", "-o", program, Path(__file__).resolve().parent / "lib/link_emulator.cpp"
            )
        devices = {}
        for node in self.nodes:
            commands = ["link set lo up"]
            for medium in node.media:
                with node.enter_namespace():
                    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
                    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", medium.encode(), IFF_TUN_NO_PI))
                devices[descriptor] = f"{self.media.index(medium)}:{node.index}:{descriptor}"
                broadcast = "broadcast +" if medium.startswith("mesh") else ""
                commands.append(f"address add {node.get_link_address(medium)}/24 {broadcast} dev {medium}")
                commands.append(f"link set {medium} up txqueuelen 4096")
            node.run_ip(*commands)
        self.emulator = subprocess.Popen(
            [program, *devices.values()], stdin=subprocess.PIPE, pass_fds=list(devices), text=True, bufsize=1
        )
        self.stack.callback(self.emulator.wait)
        self.stack.callback(self.emulator.kill)
        for descriptor in devices:
            os.close(descriptor)

    def set_link(self, first, second, medium="mesh", delay_ms=2, jitter_ms=0, loss=0, rate_kbit=50_000):
        """Configures both directions. A loss of 1 cuts the link."""
        for source, destination in ((first, second), (second, first)):
            fields = (
                self.media.index(medium),
                source.index,
                destination.index,
                delay_ms,
                jitter_ms,
                loss,
                rate_kbit,
                0,
            )
            print(*fields, file=self.emulator.stdin)

    def connect_all(self, nodes, medium="mesh", **settings):
        for first, second in itertools.combinations(nodes, 2):
            self.set_link(first, second, medium, **settings)

    def connect_chain(self, nodes, medium="mesh", **settings):
        for first, second in zip(nodes, nodes[1:], strict=False):
            self.set_link(first, second, medium, **settings)

    def generate_fleet(self, top_level_text):
        """Replaces each node's files by those of `kestrel fleet`, and returns its warnings."""
        text = top_level_text + RULE_TABLES
        for node in self.nodes:
            fields = {"name": node.name, "role": node.role, "address": f"{node.address}/16", **node.node_keys}
            fields |= {"state_directory": str(node.directory / "state"), "control_socket": str(node.socket_path)}
            text += "[[node]]\n" + format_keys(fields)
            for medium in node.media:
                link = {"name": medium, "type": "udp", "interface": medium}
                if medium.startswith("mesh"):
                    link["broadcast"] = node.get_link_address(medium).rsplit(".", 1)[0] + ".255"
                elif node.role == "post":
                    link["endpoint"] = node.get_link_address(medium)
                text += "[[node.links]]\n" + format_keys(link)
        (self.directory / "fleet.toml").write_text(text)
        warnings = run_kestrel("fleet", self.directory / "fleet.toml").stderr
        for node in self.nodes:
            shutil.copytree(self.directory / "nodes" / node.name, node.directory, dirs_exist_ok=True)
            node.write_config = lambda: None
        return warnings

    def start_daemons(self, nodes=None):
        for node in nodes or self.nodes:
            node.start_daemon(waits=False)
        for node in nodes or self.nodes:
            node.wait_for_daemon()


def count_deliveries(sender, receiver_socket, address, packet_count=50, interval_s=0.02):
    """Sends `packet_count` datagrams from `sender` to `address`, and returns how many reach `receiver_socket`."""
    drain_socket(receiver_socket)
    with sender.open_socket() as sender_socket:
        for sequence in range(packet_count):
            sender_socket.sendto(b"probe %08d" % sequence, (address, receiver_socket.getsockname()[1]))
            time.sleep(interval_s)
    time.sleep(0.5)
    return len(drain_socket(receiver_socket))


def run_case(case_function):
    lib_member.run_case(case_function, Network)
