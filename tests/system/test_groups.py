"""Ordinary multicast sockets on real daemons: voice over several hops, and one video stream for several viewers."""

import tomllib
import unittest
from pathlib import Path

from lab_driver import TIMEOUT_S, Fleet, run_tests, wait_until

VOICE_PORT, VIDEO_PORT = 38801, 5600
SENDER = """
import itertools, socket, sys, time
sender = socket.socket(type=socket.SOCK_DGRAM)
for number in itertools.count():
    sender.sendto(str(number).encode().ljust(int(sys.argv[3])), (sys.argv[1], int(sys.argv[2])))
    time.sleep(0.02)
"""
RECEIVER = f"""
import socket, struct, sys
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.bind((sys.argv[1], int(sys.argv[2])))
request = struct.pack("4s4xi", socket.inet_aton(sys.argv[1]), socket.if_nametoindex("kestrel0"))
receiver.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, request)
receiver.settimeout({TIMEOUT_S})
for _ in range(50):
    print(int(receiver.recv(2000)))
"""


class GroupTest(unittest.TestCase):
    def start_fleet(self, scenario_name, member):
        self.fleet = self.enterContext(Fleet(scenario=Path(__file__).with_name(scenario_name)))
        config_path = Path(self.run_on_node(member, "printenv", "KESTREL_CONFIG").strip())
        (self.group,) = tomllib.loads(config_path.read_text())["node"]["groups"]

    def run_on_node(self, node, *command):
        return self.fleet.run_command("exec", node, *command).stdout

    def start_sender(self, node, port, payload_size):
        self.wait_for_daemon(node)
        self.fleet.start_command("exec", node, "python3", "-c", SENDER, self.group, port, payload_size)

    def assert_receives_once_and_in_order(self, node, port):
        self.wait_for_daemon(node)
        numbers = list(map(int, self.run_on_node(node, "python3", "-c", RECEIVER, self.group, port).split()))
        self.assertEqual(numbers, sorted(set(numbers)))

    def wait_for_daemon(self, node):
        self.run_on_node(node, "kestrel", "wait", "--timeout", TIMEOUT_S)

    def get_peers(self, node):
        self.wait_for_daemon(node)
        return {peer["name"]: peer for peer in self.fleet.get_status(node)["peers"]}

    def test_a_listener_hears_a_talker_that_it_has_never_met(self):
        """Neither node's configuration names the other."""
        self.start_fleet("group-chain.toml", "listener-1")
        self.start_sender("talker-1", VOICE_PORT, 60)
        self.assert_receives_once_and_in_order("listener-1", VOICE_PORT)

    def test_the_post_copies_one_stream_for_each_viewer(self):
        self.start_fleet("group-video.toml", "viewer-1")
        self.start_sender("drone-1", VIDEO_PORT, 1000)
        for viewer in ("viewer-1", "viewer-2", "viewer-3"):
            wait_until(
                lambda viewer=viewer: self.get_peers(viewer)["post-1"]["classes"]["video"]["delivered_packets"] > 50,
                f"{viewer} got no video from post-1",
            )
            self.assert_receives_once_and_in_order(viewer, VIDEO_PORT)


if __name__ == "__main__":
    run_tests()
