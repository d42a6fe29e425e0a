#!/usr/bin/env python3
"""Promise: each broadcast packet of a group is repeated according to the measured loss.

Trigger: the mesh's broadcasts have bit errors, so a large frame is lost more often than a small beacon.
Wi-Fi retries unicast frames, which therefore all arrive. The talker plans its repeats from the loss of the beacons that
it hears, so a listener misses about a fifth of the voice. With --control, every broadcast is lost with a probability of
30%, whatever its size.

Requires root. BIN_DIRECTORY names the directory of kestreld and kestrel.
Exits with 1 if the bug shows, 0 if it does not, and 2 if the setup failed.
"""

import contextlib
import ctypes
import json
import os
import select
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
CLONE_NEWNET = 0x40000000
MESH_LINK = '[[link]]\nname = "mesh"\ntype = "udp"\ninterface = "eth0"\n'
cleanup_stack = contextlib.ExitStack()


def get_program(name):
    return Path(os.environ["BIN_DIRECTORY"]).resolve() / name


def run_command(*arguments, check=True, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, errors="replace", **options)
    if check and result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result


def create_directory():
    return Path(cleanup_stack.enter_context(tempfile.TemporaryDirectory(prefix="rep-")))


def create_authority():
    directory = create_directory() / "ca"
    run_command(get_program("kestrel"), "ca", "init", "--directory", directory)
    return directory


def wait_until(predicate, timeout_s):
    """Returns the elapsed seconds when predicate() is true, or None after timeout_s."""
    start_time = time.monotonic()
    while not predicate():
        if time.monotonic() - start_time > timeout_s:
            return None
        time.sleep(0.1)
    return time.monotonic() - start_time


def require_condition(predicate, description, timeout_s=15):
    if wait_until(predicate, timeout_s) is None:
        raise RuntimeError(f"setup failed: not true within {timeout_s} s: {description}")


class Host:
    """A network namespace, with an optional daemon whose overlay address is 10.99.0.INDEX."""

    def __init__(self, name, index=0):
        self.name, self.address, self.directory = name, f"10.99.0.{index}", create_directory()
        self.namespace = f"rep-{os.getpid()}-{name}"
        run_command("ip", "netns", "add", self.namespace)
        cleanup_stack.callback(run_command, "ip", "netns", "delete", self.namespace)
        self.run_ip("link set lo up")

    def run_program(self, *arguments, **options):
        return run_command("ip", "netns", "exec", self.namespace, *arguments, **options)

    def run_ip(self, *commands):
        run_command("ip", "-n", self.namespace, "-batch", "-", input="\n".join(commands))

    def run_cli(self, *arguments):
        return run_command(get_program("kestrel"), "--socket", self.directory / "api.sock", *arguments, check=False)

    def get_status(self):
        return json.loads(self.run_cli("status", "--json").stdout)

    def attach_switch(self, switch, address=None, interface="eth0"):
        port = f"{self.name[-8:]}-{interface}"
        self.run_ip(f"link add {interface} up type veth peer name {port} netns {switch.namespace}")
        switch.run_ip(f"link set {port} master br0 up")
        if address:
            self.run_ip(f"address add {address} dev {interface}")

    def sign_certificate(self, authority, role, *options):
        key_path = self.directory / "private.key"
        if not key_path.exists():
            key_path.touch(0o600)
            key_path.write_text(run_command(get_program("kestrel"), "genkey").stdout)
        public_key = run_command(get_program("kestrel"), "pubkey", input=key_path.read_text()).stdout.strip()
        arguments = ["--directory", authority, "--name", self.name, "--role", role, "--public-key", public_key]
        arguments += ["--address", f"{self.address}/16", *options]
        result = run_command(get_program("kestrel"), "ca", "sign", *arguments, check=False)
        (self.directory / "node.crt").write_text(result.stdout)
        return result

    def write_config(self, authorities, tables):
        """`tables` follows the keys of [node], so it may start with further keys."""
        authority_files = json.dumps([str(authority / "ca.crt") for authority in authorities])
        (self.directory / "kestrel.toml").write_text(
            f'[node]\nname = "{self.name}"\nprivate_key_file = "private.key"\naddress = "{self.address}/16"\n'
            f'state_directory = "state"\ncontrol_socket = "api.sock"\ncertificate_file = "node.crt"\n'
            f"authority_files = {authority_files}\n{tables}"
        )

    def start_daemon(self, *wrapper):
        command = ["ip", "netns", "exec", self.namespace, *wrapper, get_program("kestreld"), "--config"]
        command.append(self.directory / "kestrel.toml")
        with open(self.directory / "log", "a") as log_file:
            self.daemon = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        cleanup_stack.callback(self.daemon.wait)
        cleanup_stack.callback(self.daemon.kill)
        if self.run_cli("wait", "--timeout", 15).returncode != 0:
            raise RuntimeError(f"the daemon of {self.name} did not start: {self.read_log()}")

    def join_fleet(self, authority, role, tables, *options):
        self.sign_certificate(authority, role, *options)
        self.write_config([authority], tables)
        self.start_daemon()

    def read_log(self):
        return (self.directory / "log").read_text(errors="replace")

    def can_ping(self, address):
        return self.run_program("ping", "-n", "-c", 1, "-W", 0.5, address, check=False).returncode == 0

    def open_socket(self, port=0):
        """Returns a non-blocking UDP socket in this namespace, bound to `port`."""
        set_namespace = ctypes.CDLL(None).setns
        with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{self.namespace}") as target:
            if set_namespace(target.fileno(), CLONE_NEWNET) != 0:
                raise RuntimeError(f"setns failed for {self.namespace}")
            udp_socket = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
            set_namespace(original.fileno(), CLONE_NEWNET)
        udp_socket.bind(("", port))
        return udp_socket


def create_switch(name):
    switch = Host(name)
    switch.run_ip("link add br0 type bridge mcast_snooping 0", "link set br0 up")
    return switch


def send_datagrams(sender, destination, receivers, duration_s, rate_hz=50, size=24):
    """Sends numbered datagrams to `destination`, and returns the list of indexes that each receiver got."""
    received_indexes = [[] for _ in receivers]
    start_time, packet_count = time.monotonic(), int(duration_s * rate_hz)
    for index in range(packet_count + rate_hz // 5):
        if index < packet_count:
            with contextlib.suppress(OSError):
                sender.sendto(f"{index:<{size}}".encode(), destination)
        while (timeout_s := start_time + (index + 1) / rate_hz - time.monotonic()) > 0:
            for receiver in select.select(receivers, [], [], timeout_s)[0]:
                received_indexes[receivers.index(receiver)].append(int(receiver.recv(2048)))
    return received_indexes


def run_case(find_violations):
    try:
        with cleanup_stack:
            violations = find_violations()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for violation in violations:
        print("VIOLATION:", violation)
    sys.exit(1 if violations else 0)


GROUP, VOICE_PORT, VOICE_SIZE = "239.2.3.1", 9300, 172
BIT_ERROR_RATE = 1.5e-4  # A datagram of 250 bytes is lost with a probability of 29%.


def find_violations():
    authority, mesh = create_authority(), create_switch("mesh")
    hosts = talker, _, listener = Host("post-1", 1), Host("engine-1", 2), Host("engine-2", 3)
    tables = f'groups = ["{GROUP}"]\n{MESH_LINK}[[rule]]\nclass = "voice"\nports = {VOICE_PORT}\n'
    for index, (host, role) in enumerate(zip(hosts, ("post", "crew", "crew"), strict=False), 1):
        host.attach_switch(mesh, f"192.168.10.{index}/24")
        host.join_fleet(authority, role, tables)
    require_condition(lambda: talker.can_ping(listener.address), "post-1 reaches engine-2")
    rules = ""
    for size in range(20, 1500, 20):
        loss = 0.3 if IS_CONTROL else 1 - (1 - BIT_ERROR_RATE) ** (8 * (size + 40))  # With the 802.11 header.
        rules += f"meta length {size}-{size + 19} numgen random mod 1000 <= {int(999 * loss)} drop\n"
    chain = f"type filter hook input priority 0\nmeta pkttype != broadcast accept\n{rules}"
    for host in hosts:
        host.run_program("nft", "-f", "-", input=f"table ip test {{ chain input {{ {chain} }}; }}")
    sender, receiver = talker.open_socket(), listener.open_socket(VOICE_PORT)
    membership = socket.inet_aton(GROUP) + socket.inet_aton(listener.address)
    receiver.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)

    def count_received_packets(address, duration_s):
        return len(send_datagrams(sender, (address, VOICE_PORT), [receiver], duration_s, size=VOICE_SIZE)[0])

    count_received_packets(GROUP, 10)  # Time to measure the loss.
    group_count = count_received_packets(GROUP, 20)
    if count_received_packets(listener.address, 4) < 196:
        raise RuntimeError("fewer than 196 of 200 unicast voice packets arrived")
    print(f"{group_count} of 1000 group voice packets arrived; alerts: {listener.get_status()['alerts']}")
    return [f"engine-2 got only {group_count} of 1000 group voice packets"] if group_count < 950 else []


run_case(find_violations)
