"""Runs a fleet of certified kestreld processes on loop-mounted ext4 disks and emulated links.

Requires root and g++. BIN_DIRECTORY names the directory of kestreld and kestrel. `kestrel fleet` writes the
configurations.
"""

import fcntl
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
import threading
import time
from pathlib import Path

from lib import harness
from lib.harness import BIN_DIRECTORY, CLASS_PORTS, run_command

IS_CONTROL = "--control" in sys.argv
SO_RCVBUFFORCE = 33


def format_table(name, fields):
    return f"[[{name}]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items())


class Node(harness.Node):
    """The role is the part of `name` before its last hyphen, or `crew` if that is not a role."""

    def __init__(self, fleet, name, index):
        super().__init__(fleet, name, index)
        self.namespace = f"rec-{os.getpid()}-{name}"
        prefix = name.rsplit("-", 1)[0]
        self.role = prefix if prefix in ("post", "pilot", "drone", "guest") else "crew"
        self.media, self.link_options, self.base_config = list(fleet.media), {}, ""
        self.inbox, self.outbox = self.disk / "inbox", self.disk / "outbox"
        self.disk_lock = threading.RLock()

    def write_config(self):
        bulk_lines = "".join(f"{key} = {json.dumps(value)}\n" for key, value in self.bulk_options.items())
        (self.directory / "new.toml").write_text(f"{self.base_config}\n[bulk]\n{bulk_lines}{self.extra_config}")
        (self.directory / "new.toml").rename(self.directory / "kestrel.toml")

    def stop_daemon(self):
        """Sends SIGTERM, and returns the exit status."""
        process, self.process = self.process, None
        process.terminate()
        return process.wait(60)

    def erase_run_directory(self):
        Path(f"{self.socket_path}.commit").unlink(missing_ok=True)

    def cut_power(self):
        """Kills the daemon and discards unsynced writes. The next start_daemon needs is_new_boot."""
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        self.shut_down_file_system()
        self.kill_daemon()
        self.unmount_disk()
        self.mount_disk()
        self.erase_run_directory()

    def mount_disk(self, options="loop,commit=600"):
        super().mount_disk(options)

    def get_status(self):
        return self.request_json("GET", "/v1/status")[1]

    def get_peer_status(self, name):
        return self.request_json("GET", f"/v1/peers/{name}")[1]

    def get_events(self):
        return self.request_json("GET", "/v1/events")[1].get("events", [])

    def run_cli(self, *arguments, **options):
        return subprocess.run(self.get_cli_command(*arguments), capture_output=True, text=True, **options)

    def open_udp_socket(self, port=0):
        with self.enter_namespace():
            udp_socket = socket.socket(type=socket.SOCK_DGRAM)
        udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 22)
        udp_socket.bind(("", port))
        return udp_socket

    def add_outbox_file(self, peer_name, name, content):
        """Returns after the file and its directory entry are synced."""
        directory = self.outbox / peer_name
        directory.mkdir(parents=True, exist_ok=True)
        with open(directory / f".{name}", "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        (directory / f".{name}").rename(directory / name)
        sync_directory(directory)


def sync_directory(directory):
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


class Fleet(harness.Fleet):
    """Creates the nodes with all links cut. Call write_configs, set_link or connect_all, and start_daemons."""

    def __enter__(self):
        if harness.LIBC.unshare(harness.CLONE_NEWNS) != 0:
            raise OSError("unshare(CLONE_NEWNS) failed")
        run_command("mount", "--make-rprivate", "/")
        self.directory = Path(tempfile.mkdtemp(prefix="rec-"))
        run_command("mount", "-t", "tmpfs", "-o", "size=12g", "tmpfs", self.directory)
        try:
            self.create_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def create_nodes(self):
        self.build_helper("link_emulator.cpp", "link_emulator")
        self.build_helper("fault_shim.cpp", "fault_shim.so", "-shared", "-fPIC")
        devices = {}
        for node_index, name in enumerate(self.names, 1):
            node = self.nodes[name] = Node(self, name, node_index)
            run_command("ip", "netns", "add", node.namespace)
            commands = ["link set lo up"]
            for medium_index, medium in enumerate(self.media):
                with node.enter_namespace():
                    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
                    fcntl.ioctl(
                        descriptor, harness.TUNSETIFF, struct.pack("16sH22x", medium.encode(), harness.IFF_TUN_NO_PI)
                    )
                devices[descriptor] = f"{medium_index}:{node_index}:{descriptor}"
                commands += [
                    f"address add 10.{100 + medium_index}.0.{node_index}/24 broadcast + dev {medium}",
                    f"link set {medium} up txqueuelen 4096",
                ]
            run_command("ip", "-n", node.namespace, "-batch", "-", input="\n".join(commands))
            node.wipe_disk()
        self.emulator = subprocess.Popen(
            [self.directory / "link_emulator", *devices.values()],
            stdin=subprocess.PIPE,
            pass_fds=list(devices),
            text=True,
            bufsize=1,
        )
        for descriptor in devices:
            os.close(descriptor)

    def write_configs(self):
        """The medium `mesh` carries broadcasts. On every other medium, only posts have an endpoint."""
        text = ""
        for node in self.nodes.values():
            fields = {"name": node.name, "role": node.role, "address": f"{node.address}/16"}
            fields |= {"state_directory": str(node.disk / "state"), "control_socket": str(node.socket_path)}
            text += format_table("node", fields | node.node_options | ({"groups": node.groups} if node.groups else {}))
            for medium in node.media:
                subnet = f"10.{100 + self.media.index(medium)}.0"
                link = {"name": medium, "type": "udp", "interface": medium, **node.link_options.get(medium, {})}
                if medium == "mesh":
                    link["broadcast"] = f"{subnet}.255"
                elif node.role == "post":
                    link["endpoint"] = f"{subnet}.{node.index}"
                text += format_table("node.links", link)
        for traffic_class, port in CLASS_PORTS.items():
            text += format_table("rule", {"class": traffic_class, "protocol": "udp", "ports": f"{port}-{port + 999}"})
        self.authority_directory = self.directory / "fleet/nodes/ca"
        (self.directory / "fleet").mkdir(exist_ok=True)
        (self.directory / "fleet/fleet.toml").write_text(text)
        run_command(BIN_DIRECTORY / "kestrel", "fleet", self.directory / "fleet/fleet.toml")
        for node in self.nodes.values():
            shutil.copytree(self.directory / "fleet/nodes" / node.name, node.directory, dirs_exist_ok=True)
            node.base_config = (node.directory / "kestrel.toml").read_text()

    def connect_all(self, medium, **settings):
        for first, second in itertools.combinations(self.nodes.values(), 2):
            self.set_link(medium, first, second, **settings)

    def set_isolation(self, node, is_cut):
        """Cuts or restores each configured direction from and to `node`."""
        for medium, source, destination in list(self.link_settings):
            if node.name in (source, destination):
                self.set_direction(medium, self.nodes[source], self.nodes[destination], is_cut=is_cut)
