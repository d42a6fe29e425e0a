"""The manual's fleet file for a post behind carrier NAT works through the kernel's NAT."""

import json
import os
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

from lab_driver import BIN_DIRECTORY, SOURCE_DIRECTORY, TIMEOUT_S, run_program, run_tests, wait_until

MANUAL = (SOURCE_DIRECTORY / "docs/discovery.md").read_text()
FLEET = re.search(r"## A post behind carrier NAT\n.*?```toml\n(.*?)```", MANUAL, re.DOTALL)[1]
DRONE_ADDRESS = "10.99.0.7"
COMMAND_PORT = 9000
COMMAND_RULE = f'[[rule]]\nclass = "command"\nprotocol = "udp"\nports = "{COMMAND_PORT}"\n'
NAT_RULES = """
table ip carrier {{
  chain postrouting {{ type nat hook postrouting priority srcnat; oifname "wan" masquerade {flags}; }}
  chain input {{ type filter hook input priority filter; iifname "wan" drop; }}
}}
"""


class CarrierNatTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.namespaces = {}

    def start_process(self, *command):
        process = self.enterContext(subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL))
        self.addCleanup(process.terminate)
        return process

    def get_prefix(self, namespace):
        return ["nsenter", f"--target={self.namespaces[namespace]}", "--net"]

    def run_script(self, namespace, script):
        run_program(*self.get_prefix(namespace), "sh", "-ec", script)

    def create_namespace(self, name):
        pid = self.start_process("unshare", "--net", "sleep", "infinity").pid
        wait_until(
            lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), f"no namespace {name}"
        )
        self.namespaces[name] = pid

    def attach_host(self, name, interface, address, switch):
        """Creates the namespace `name`, whose `interface` has its other end, also called `name`, in `switch`."""
        self.create_namespace(name)
        self.run_script(switch, f"ip link add {name} up type veth peer {interface} netns {self.namespaces[name]}")
        self.run_script(name, f"ip address add {address}/24 dev {interface}; ip link set {interface} up")

    def create_network(self, nat_flags):
        self.create_namespace("internet")
        self.run_script("internet", "ip link add backbone up type bridge")
        self.attach_host("hub", "eth0", "203.0.113.1", "internet")
        for index, node in enumerate(("post-1", "drone-1")):
            carrier = f"carrier-{index}"
            self.attach_host(carrier, "wan", f"203.0.113.{10 + index}", "internet")
            self.attach_host(node, "wwan0", f"100.64.{index}.2", carrier)
            self.run_script(
                carrier, f"ip address add 100.64.{index}.1/24 dev {node}; echo 1 >/proc/sys/net/ipv4/ip_forward"
            )
            run_program(*self.get_prefix(carrier), "nft", NAT_RULES.format(flags=nat_flags))
            self.run_script(node, f"ip route add default via 100.64.{index}.1")
        self.run_script("internet", "for port in hub carrier-0 carrier-1; do ip link set $port master backbone; done")

    def start_fleet(self, nat_flags):
        self.create_network(nat_flags)
        (self.directory / "fleet.toml").write_text(FLEET + COMMAND_RULE)
        run_program(BIN_DIRECTORY / "kestrel", "fleet", "fleet.toml", cwd=self.directory)
        for node in ("hub", "post-1", "drone-1"):
            config_file = self.directory / "nodes" / node / "kestrel.toml"
            paths = '[node]\nstate_directory = "state"\ncontrol_socket = "kestrel.sock"\n'
            config_file.write_text(config_file.read_text().replace("[node]\n", paths))
            self.start_process(*self.get_prefix(node), BIN_DIRECTORY / "kestreld", "--config", config_file)
            self.run_client(node, "wait", "--timeout", TIMEOUT_S)

    def run_client(self, node, *arguments):
        socket = self.directory / "nodes" / node / "kestrel.sock"
        return run_program(BIN_DIRECTORY / "kestrel", "--socket", socket, *arguments).stdout

    def get_live_links(self):
        peers = json.loads(self.run_client("post-1", "status", "--json"))["peers"]
        paths = next(peer["paths"] for peer in peers if peer["name"] == "drone-1")
        return {path["link"].partition(" (")[0] for path in paths if path["state"] == "alive"}

    def check_command_and_upload(self):
        log = self.directory / "log"
        log.write_text("sensor data")
        self.run_client("drone-1", "send", "--to", "post", log)
        self.assertEqual((self.directory / "nodes/post-1/state/inbox/drone-1/log").read_text(), "sensor data")

        output = self.directory / "commands"
        self.start_process(*self.get_prefix("drone-1"), "socat", "-u", f"UDP4-RECV:{COMMAND_PORT}", f"CREATE:{output}")

        def send_command():
            self.run_script("post-1", f"echo land | socat -u - UDP4-SENDTO:{DRONE_ADDRESS}:{COMMAND_PORT}")
            return output.exists() and "land" in output.read_text()

        wait_until(send_command, "no command reached drone-1")

    def test_nats_that_keep_a_port_allow_a_direct_path(self):
        self.start_fleet(nat_flags="")
        self.check_command_and_upload()
        wait_until(lambda: "lte" in self.get_live_links(), "post-1 has no direct path to drone-1")

    def test_symmetric_nats_leave_a_relayed_path(self):
        self.start_fleet(nat_flags="fully-random")
        self.check_command_and_upload()
        wait_until(lambda: self.get_live_links() == {"via hub"}, "post-1 does not reach drone-1 through the hub alone")


if __name__ == "__main__":
    run_tests()
