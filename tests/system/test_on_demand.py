"""Each kind of client reaches a peer that its node does not connect to without traffic."""

import re
import unittest
from pathlib import Path

from lab_driver import TIMEOUT_S, Fleet, run_tests, wait_until

VEHICLES = [f"vehicle-{number}" for number in range(1, 12)]


class OnDemandTest(unittest.TestCase):
    def setUp(self):
        self.fleet = self.enterContext(Fleet(scenario=Path(__file__).with_name("on-demand.toml")))
        for node in (*VEHICLES, "drone-1"):
            path = Path(self.run_on_node(node, "printenv", "KESTREL_CONFIG").strip())
            text = path.read_text().replace("[node]", "[node]\nidle_peers = 8")
            if node == "drone-1":  # Its handshakes reach nobody.
                text = re.sub(r"(endpoint = .[\d.]+):\d+", r"\1:9", text)
            path.write_text(text)
        self.fleet.run_command("kill", *VEHICLES, "drone-1")
        self.fleet.run_command("start", *VEHICLES)
        for node in VEHICLES[:4]:
            wait_until(lambda node=node: self.get_contact(node) == "idle", f"drone-1 did not become idle at {node}")
        self.fleet.run_command("start", "drone-1")
        self.run_on_node("drone-1", "kestrel", "wait", "--timeout", TIMEOUT_S)

    def run_on_node(self, node, *command):
        return self.fleet.run_command("exec", node, *command).stdout

    def get_contact(self, node):
        self.run_on_node(node, "kestrel", "wait", "--timeout", TIMEOUT_S)
        (drone,) = (peer for peer in self.fleet.get_status(node)["peers"] if peer["name"] == "drone-1")
        return drone["contact"]

    def test_clients_connect_an_idle_peer(self):
        self.run_on_node("vehicle-1", "kestrel", "wait", "drone-1", "--timeout", TIMEOUT_S)
        self.run_on_node("vehicle-2", "ping", "-c1", f"-w{TIMEOUT_S}", "drone-1")
        self.run_on_node("vehicle-3", "kestrel", "ping", "drone-1", "--class", "default", "-c1", "--timeout", TIMEOUT_S)
        (self.fleet.directory / "log").write_text("sensor data")
        self.run_on_node("vehicle-4", "kestrel", "send", "--to", "drone-1", self.fleet.directory / "log")


if __name__ == "__main__":
    run_tests()
