"""A fleet from `kestrel fleet` admits a guest and revokes vehicles, by the steps of docs/membership.md."""

import json
import shutil
import tomllib
import unittest
from pathlib import Path

from lab_driver import BIN_DIRECTORY, TIMEOUT_S, Fleet, run_program, run_tests, wait_until

POST, DRONE, PILOT, CREW, GUEST = "post-1", "drone-1", "vehicle-1", "vehicle-2", "vehicle-3"
ROLES = {POST: "post", DRONE: "drone", PILOT: "pilot", CREW: "crew"}
MAVLINK_PORT = 14550
ECHO_SERVER = f"""
import socket
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("", {MAVLINK_PORT}))
while True:
    server.sendto(*server.recvfrom(100))
"""
ECHO_CLIENT = f"""
import socket
client = socket.socket(type=socket.SOCK_DGRAM)
client.settimeout(0.3)
client.sendto(b"command", ("{DRONE}", {MAVLINK_PORT}))
client.recv(100)
"""


def run_kestrel(*arguments):
    return run_program(BIN_DIRECTORY / "kestrel", *arguments).stdout


class MembershipTest(unittest.TestCase):
    def setUp(self):
        """No node is given the endpoint of another."""
        self.fleet = self.enterContext(Fleet(scenario=Path(__file__).with_name("membership.toml")))
        self.paths = {
            node: Path(self.run_on_node(node, "printenv", "KESTREL_CONFIG").stdout.strip()) for node in (*ROLES, GUEST)
        }
        self.fleet.run_command("kill", *self.paths)
        configs = {node: tomllib.loads(path.read_text()) for node, path in self.paths.items()}
        self.guest_addresses = configs[GUEST]["node"]["address"]
        self.link_table = "[[link]]\n" + self.format_keys(
            configs[GUEST]["link"][0], "name", "type", "interface", "broadcast"
        )
        self.node_keys = {
            node: self.format_keys(config["node"], "name", "address", "control_socket", "state_directory")
            for node, config in configs.items()
        }
        text = self.link_table + "".join(
            f'[[node]]\n{self.node_keys[node]}role = "{role}"\nlinks = [{{ name = "mesh" }}]\n'
            for node, role in ROLES.items()
        )
        (self.fleet.directory / "fleet.toml").write_text(text)
        run_kestrel("fleet", self.fleet.directory / "fleet.toml")
        self.authority = self.fleet.directory / "nodes/ca"
        for node in ROLES:
            shutil.copytree(self.fleet.directory / "nodes" / node, self.paths[node].parent, dirs_exist_ok=True)
        self.start_nodes(*ROLES)
        self.fleet.start_server(DRONE, MAVLINK_PORT, "/usr/bin/python3", "-c", ECHO_SERVER)

    @staticmethod
    def format_keys(table, *keys):
        return "".join(f"{key} = {json.dumps(table[key])}\n" for key in keys)

    def run_on_node(self, node, *command, check=True):
        return self.fleet.run_command("exec", node, *command, check=check)

    def start_nodes(self, *arguments):
        self.fleet.run_command("start", *arguments)
        for node in filter(self.paths.get, arguments):
            self.run_on_node(node, "kestrel", "wait", "--timeout", TIMEOUT_S)

    def start_guest(self):
        directory = self.paths[GUEST].parent
        public_key = run_program("sh", "-c", '"$0" pubkey <"$1"', BIN_DIRECTORY / "kestrel", directory / "private.key")
        options = ("--name", GUEST, "--role", "guest", "--public-key", public_key.stdout.strip())
        certificate = run_kestrel(
            "ca", "sign", "--directory", self.authority, *options, "--address", *self.guest_addresses
        )
        (directory / "node.crt").write_text(certificate)
        shutil.copy(self.authority / "ca.crt", directory)
        self.paths[GUEST].write_text(
            f'[node]\n{self.node_keys[GUEST]}private_key_file = "private.key"\n'
            f'certificate_file = "node.crt"\nauthority_files = ["ca.crt"]\n{self.link_table}'
        )
        self.start_nodes(GUEST)

    def apply_policy(self, node, *arguments):
        path = self.fleet.directory / "next.policy"
        path.write_text(run_kestrel("ca", *arguments, "--directory", self.authority), newline="\r\n")
        self.assertIn("is stored and in force", self.run_on_node(node, "kestrel", "policy", "apply", path).stdout)

    def answers_ping(self, node, target):
        return self.run_on_node(node, "ping", "-c1", "-W0.3", target, check=False).returncode == 0

    def obeys_command(self, node):
        return self.run_on_node(node, "/usr/bin/python3", "-c", ECHO_CLIENT, check=False).returncode == 0

    def has_peer(self, node, name):
        return any(peer["name"] == name for peer in self.fleet.get_status(node)["peers"])

    def has_drone_policy(self):
        return bool(self.fleet.get_status(DRONE)["membership"]["policies"])

    def wait_for_event(self, node, text):
        wait_until(lambda: text in self.run_on_node(node, "kestrel", "events").stdout, f"{node} did not log {text!r}")

    def wait_for_refusal(self, node):
        def is_refused():
            self.assertFalse(self.obeys_command(node))
            (peer,) = (peer for peer in self.fleet.get_status(DRONE)["peers"] if peer["name"] == node)
            return any("unauthorized" in counters["dropped_packets"] for counters in peer["classes"].values())

        wait_until(is_refused, f"the drone counted no refusal of {node}")
        self.assertIn("its commands are refused", self.run_on_node(DRONE, "kestrel", "status").stdout)

    def test_guest_joins_without_a_post_and_only_pilots_command(self):
        wait_until(lambda: self.obeys_command(POST), "the drone did not obey the post")
        wait_until(lambda: self.fleet.get_status(DRONE)["membership"]["policy_confirmed"], "the post confirmed nothing")
        self.fleet.run_command("kill", POST)
        self.start_guest()
        for target in (CREW, DRONE):
            wait_until(lambda target=target: self.answers_ping(GUEST, target), f"the guest did not reach {target}")
        self.wait_for_event(CREW, f"{GUEST} joined")
        self.wait_for_refusal(GUEST)
        wait_until(lambda: self.obeys_command(PILOT), "the drone did not obey the pilot")

        self.start_nodes(POST)
        wait_until(lambda: self.answers_ping(GUEST, POST), "the guest did not reach the post")
        self.apply_policy(GUEST, "restrict", DRONE, "--from", POST)
        wait_until(self.has_drone_policy, "the drone did not get the policy")
        self.wait_for_refusal(PILOT)
        wait_until(lambda: self.obeys_command(POST), "the drone did not obey the post")

    def test_wait_for_all_fails_until_a_peer_is_found(self):
        self.fleet.run_command("kill", *ROLES)
        self.start_guest()
        command = ("kestrel", "wait", "--all", "--timeout", "0.3")
        wait_until(
            lambda: "no peer has been found" in self.run_on_node(GUEST, *command, check=False).stderr,
            "kestrel wait --all did not wait for a peer",
        )
        self.start_nodes(POST)
        self.run_on_node(GUEST, "kestrel", "wait", "--all", "--timeout", TIMEOUT_S)

    def test_revocation_reaches_a_node_that_was_away_or_wiped(self):
        self.start_guest()
        wait_until(lambda: self.answers_ping(GUEST, POST), "the guest did not reach the post")
        wait_until(lambda: self.obeys_command(PILOT), "the drone did not obey the pilot")
        self.fleet.run_command("kill", DRONE)

        self.apply_policy(CREW, "revoke", PILOT, GUEST)
        self.wait_for_event(CREW, "was applied")
        for name in (PILOT, GUEST):
            self.wait_for_event(POST, f"{name} is revoked")
            wait_until(lambda name=name: not self.has_peer(POST, name), f"the post kept {name}")
            self.assertFalse(self.has_peer(CREW, name) or self.answers_ping(name, POST))
        wait_until(
            lambda: self.fleet.get_status(POST)["membership"]["peers_without_newest_policy"] == [DRONE],
            "the post did not list the drone alone",
        )
        self.assertIn(f"newest policy: {DRONE}\n", self.run_on_node(POST, "kestrel", "status").stdout)

        self.fleet.run_command("kill", POST)
        for options in ((), ("--wipe",)):
            self.start_nodes(*options, DRONE)
            wait_until(self.has_drone_policy, "the drone did not learn of the revocation")
            self.assertFalse(self.has_peer(DRONE, PILOT) or self.obeys_command(PILOT))
            self.fleet.run_command("kill", DRONE)

        # With no informed peer left, only its disk can tell it.
        self.fleet.run_command("kill", CREW)
        self.start_nodes(DRONE)
        wait_until(self.has_drone_policy, "the drone did not read its stored policy")
        self.assertFalse(self.has_peer(DRONE, PILOT) or self.obeys_command(PILOT) or self.answers_ping(GUEST, DRONE))


if __name__ == "__main__":
    run_tests()
