"""Daemons that have only certificates and a post's endpoint find each other, and remember each other."""

import unittest
from pathlib import Path

from lab_driver import TIMEOUT_S, Fleet, run_tests, wait_until

POST, SENDER, RECEIVER, RADIO_NODE = "post-1", "vehicle-1", "vehicle-2", "crew-1"


class DiscoveryTest(unittest.TestCase):
    def setUp(self):
        self.fleet = self.enterContext(Fleet(scenario=Path(__file__).with_name("discovery.toml")))

    def run_on_node(self, node, *command):
        return self.fleet.run_command("exec", node, *command).stdout

    def start_node(self, node):
        self.fleet.run_command("start", node)
        self.run_on_node(node, "kestrel", "wait", "--timeout", TIMEOUT_S)

    def get_status_code(self, node, path, *options):
        socket = self.run_on_node(node, "printenv", "KESTREL_SOCKET").strip()
        output = self.fleet.directory / "response"
        options = ("-s", "-o", output, "-w", "%{http_code}", "--unix-socket", socket, *options)
        return self.run_on_node(node, "curl", *options, f"http://localhost/v1/{path}")

    def test_nodes_connect_and_a_message_waits_for_an_absent_peer_across_a_restart(self):
        self.run_on_node(RADIO_NODE, "kestrel", "wait", POST, "--timeout", TIMEOUT_S)
        self.run_on_node(SENDER, "ping", "-c1", f"-w{TIMEOUT_S}", RECEIVER)
        (self.fleet.directory / "log").write_text("sensor data")
        self.run_on_node(RECEIVER, "kestrel", "send", "--to", SENDER, self.fleet.directory / "log")
        self.assertEqual(self.get_status_code(SENDER, "outbox/absent-1/notes", "-d", "text"), "404")

        state_directory = Path(self.run_on_node(SENDER, "printenv", "KESTREL_SOCKET").strip()).with_name("state")
        path = state_directory / "certificates"
        peer_count = len(self.fleet.get_status(SENDER)["peers"])
        wait_until(lambda: path.exists() and path.read_text().count("\n") >= peer_count, "no certificate was saved")
        self.fleet.run_command("kill", POST, SENDER, RECEIVER)
        self.start_node(SENDER)
        self.assertEqual(self.get_status_code(SENDER, f"outbox/{RECEIVER}/notes", "-d", "text"), "201")
        self.start_node(POST)
        self.start_node(RECEIVER)
        wait_until(
            lambda: self.get_status_code(RECEIVER, f"inbox/{SENDER}/notes?timeout_ms=1000") == "200",
            "the message did not arrive",
        )
        self.assertEqual((self.fleet.directory / "response").read_text(), "text")


if __name__ == "__main__":
    run_tests()
