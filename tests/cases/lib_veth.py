"""Runs two daemons on one veth link, whose packets a case can filter with nftables."""

import atexit
import contextlib
import ctypes
import http.client
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

BIN_DIRECTORY = os.path.abspath(os.environ.get("BIN_DIRECTORY", "build/release/bin"))
CLONE_NEWNET = 0x40000000
COMMAND_PORT, POSITION_PORT, VIDEO_PORT, DEFAULT_PORT = 9100, 9200, 9300, 9400
work_directory = tempfile.mkdtemp(prefix="case-")
nodes = []
libc = ctypes.CDLL(None, use_errno=True)
get_time = time.monotonic


@atexit.register
def remove_nodes():
    for node in nodes:
        node.kill_daemon()
        subprocess.run(["ip", "netns", "delete", node.namespace])
    shutil.rmtree(work_directory)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


def wait_until(predicate, timeout_s, interval_s=0.01):
    """Returns the seconds until predicate() is true, or None after timeout_s."""
    start_time = get_time()
    while get_time() - start_time < timeout_s:
        if predicate():
            return get_time() - start_time
        time.sleep(interval_s)
    return None


class Node:
    """A network namespace with an optional kestreld at 10.99.0.host_number."""

    def __init__(self, name, host_number=0):
        self.name, self.address, self.process = name, f"10.99.0.{host_number}", None
        self.namespace = f"case-{os.getpid()}-{name}"
        self.path = f"{work_directory}/{name}"
        subprocess.run(["ip", "netns", "add", self.namespace], check=True)
        nodes.append(self)
        self.run_command("ip link set lo up")
        private_key = subprocess.check_output([f"{BIN_DIRECTORY}/kestrel", "genkey"])
        self.public_key = (
            subprocess.check_output([f"{BIN_DIRECTORY}/kestrel", "pubkey"], input=private_key).decode().strip()
        )
        with open(os.open(self.path + ".key", os.O_WRONLY | os.O_CREAT, 0o600), "wb") as key_file:
            key_file.write(private_key)
        os.mkdir(self.path + ".state", 0o700)

    def run_command(self, command, check=True):
        arguments = ["nsenter", f"--net=/run/netns/{self.namespace}", "sh", "-ec", command]
        return subprocess.run(arguments, check=check, stdout=subprocess.PIPE, text=True).stdout

    def write_config(self, links, peers, extra="", node_keys=""):
        """links is a list of [[link]] tables, and peers a list of (Node, list of path tables)."""

        def format_keys(table, separator):
            return separator.join(f"{key} = {json.dumps(value)}" for key, value in table.items())

        text = (
            f'[node]\nname = "{self.name}"\nprivate_key_file = "{self.path}.key"\naddress = "{self.address}/16"\n'
            f'state_directory = "{self.path}.state"\ncontrol_socket = "{self.path}.sock"\n{node_keys}\n'
        )
        for link in links:
            text += "[[link]]\n" + format_keys(link, "\n") + "\n"
        for peer, paths in peers:
            text += (
                f'[[peer]]\nname = "{peer.name}"\npublic_key = "{peer.public_key}"\nallowed_ips '
                f'= ["{peer.address}/32"]\n'
                "paths = [" + ", ".join("{ " + format_keys(path, ", ") + " }" for path in paths) + "]\n"
            )
        for class_name, port in (("command", COMMAND_PORT), ("position", POSITION_PORT), ("video", VIDEO_PORT)):
            text += f'[[rule]]\nclass = "{class_name}"\nprotocol = "udp"\nports = "{port}-{port + 99}"\n'
        with open(self.path + ".toml", "w") as config_file:
            config_file.write(text + extra)

    def start_daemon(self, environment=()):
        with open(self.path + ".log", "a") as log_file:
            self.process = subprocess.Popen(
                [
                    "nsenter",
                    f"--net=/run/netns/{self.namespace}",
                    "env",
                    *environment,
                    f"{BIN_DIRECTORY}/kestreld",
                    "--config",
                    self.path + ".toml",
                ],
                stdout=log_file,
                stderr=log_file,
            )
        if wait_until(lambda: self.send_request("GET", "/v1/status")[0] == 200, 10) is None:
            raise RuntimeError(f"kestreld on {self.name} did not start: {open(self.path + '.log').read()}")

    def kill_daemon(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def send_request(self, method, target, body=None, headers=None):
        """Returns (status, body, headers). The status is 0 after a connection error."""
        if headers is None:
            headers = {}
        connection = http.client.HTTPConnection("localhost")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(15)
        try:
            connection.sock.connect(self.path + ".sock")
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            return response.status, response.read(), response.headers
        except (OSError, http.client.HTTPException):
            return 0, b"", {}
        finally:
            connection.close()

    def run_cli(self, *arguments):
        return subprocess.run(
            [f"{BIN_DIRECTORY}/kestrel", "--socket", self.path + ".sock", *arguments], capture_output=True, text=True
        )

    def get_status(self):
        return json.loads(self.run_cli("status", "--json").stdout)

    def create_socket(self):
        return create_udp_socket(f"/run/netns/{self.namespace}")


def create_udp_socket(namespace_path):
    with open("/proc/thread-self/ns/net") as original, open(namespace_path) as target:
        if libc.setns(target.fileno(), CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), f"setns failed for {namespace_path}")
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        libc.setns(original.fileno(), CLONE_NEWNET)
    return udp_socket


def connect_nodes(first, second, interface, first_address, second_address):
    first.run_command(f"ip link add name {interface} type veth peer name {interface} netns {second.namespace}")
    for node, address in ((first, first_address), (second, second_address)):
        # gso_max_segs = 1 makes nftables and tc see each datagram, as on a physical link.
        node.run_command(f"ip address add {address}/24 dev {interface}; ip link set {interface} gso_max_segs 1 up")


class Flow:
    """Numbered UDP datagrams. With rate_hz = 0, only send_packet() sends."""

    def __init__(self, source, destination, port, rate_hz=50, payload_bytes=24):
        self.send_times, self.arrivals, self.is_running = [], [], True
        self.target, self.payload_bytes = (destination.address, port), payload_bytes
        self.sender, self.receiver = source.create_socket(), destination.create_socket()
        self.receiver.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE
        self.receiver.setsockopt(socket.SOL_SOCKET, 35, 1)  # SO_TIMESTAMPNS
        self.receiver.bind(("0.0.0.0", port))
        threading.Thread(target=self.receive_packets, daemon=True).start()
        if rate_hz:
            threading.Thread(target=self.send_packets, args=(rate_hz,), daemon=True).start()

    def send_packet(self, payload_bytes=None):
        index = len(self.send_times)
        self.send_times.append(get_time())
        with contextlib.suppress(OSError):
            self.sender.sendto(struct.pack("!I", index).ljust(payload_bytes or self.payload_bytes, b"x"), self.target)
        return index

    def send_packets(self, rate_hz):
        next_time = get_time()
        while self.is_running:
            self.send_packet()
            next_time += 1 / rate_hz
            time.sleep(max(0, next_time - get_time()))

    def receive_packets(self):
        while True:
            data, ancillary, _, _ = self.receiver.recvmsg(4096, 64)
            seconds, nanoseconds = struct.unpack("qq", ancillary[0][2])
            arrival_time = seconds + nanoseconds / 1e9 - (time.clock_gettime(time.CLOCK_REALTIME) - get_time())
            self.arrivals.append((struct.unpack("!I", data[:4])[0], arrival_time))

    def has_delivery_since(self, start_time):
        return bool(self.arrivals) and self.send_times[self.arrivals[-1][0]] >= start_time

    def get_summary(self, start_time=0, end_time=None):
        end_time = end_time or get_time() - 0.3
        indices = {index for index, send_time in enumerate(self.send_times) if start_time <= send_time < end_time}
        arrivals = [(index, arrival_time) for index, arrival_time in list(self.arrivals) if index in indices]
        order = [index for index, _ in arrivals]
        return {
            "sent_count": len(indices),
            "delivered_count": len(set(order)),
            "duplicate_count": len(order) - len(set(order)),
            "reordered_count": sum(first > second for first, second in zip(order, order[1:], strict=False)),
            "max_age_ms": round(
                max((1000 * (arrival_time - self.send_times[index]) for index, arrival_time in arrivals), default=0), 1
            ),
        }


def create_pair():
    """Starts two daemons that share one veth link named mesh."""
    rover, base = Node("rover", 2), Node("base", 1)
    connect_nodes(rover, base, "mesh", "10.97.0.2", "10.97.0.1")
    for node, peer, endpoint in ((rover, base, "10.97.0.1"), (base, rover, "10.97.0.2")):
        node.write_config(
            [{"name": "mesh", "type": "udp", "interface": "mesh"}], [(peer, [{"link": "mesh", "endpoint": endpoint}])]
        )
        node.start_daemon()
        node.run_command(
            "nft add table ip fault; nft add chain ip fault input '{ type filter hook input priority 0; }'"
        )
    rover.run_cli("wait", "base", "--timeout", "10").check_returncode()
    return rover, base
