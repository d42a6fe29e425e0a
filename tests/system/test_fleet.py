"""An operator sees, steers, admits and revokes from the post, under traffic and faults.

KESTREL_FLEET_SIZE=full runs the 53 nodes of scenarios/fleet-smoke.toml at 30% loss, on about eight free CPUs, and also
checks the time limits of docs/fleet.md.
"""

import json
import os
import shutil
import time
import unittest

from lab_driver import run_program, run_tests, wait_until
from roster_fleet import KESTREL, POST, RosterFleet

IS_FULL = os.environ.get("KESTREL_FLEET_SIZE") == "full"
DRONE, METERED_DRONE = "drone-1", "drone-2"
CREW, RELAYED, STOLEN, CUT_OFF, KILLED, NEWCOMER, RADIO_ONLY = (f"vehicle-{index}" for index in range(1, 8))
COMMAND_PORT, OPEN_PORT = 14550, 14600

RECEIVER_SCRIPT = """
import select, socket, sys
sockets = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in sys.argv[1:]]
for receiver, port in zip(sockets, sys.argv[1:]):
    receiver.bind(("", int(port)))
while True:
    for receiver in select.select(sockets, [], [])[0]:
        print(receiver.recvfrom(100)[1][0], receiver.getsockname()[1])
"""
SENDER_SCRIPT = """
import contextlib, socket, sys, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
while True:
    for port in sys.argv[2:]:
        with contextlib.suppress(OSError):
            sender.sendto(b"arm", (sys.argv[1], int(port)))
    time.sleep(0.1)
"""


class FleetTest(unittest.TestCase):
    def test_operator_runs_fleet(self):
        self.durations = []
        with RosterFleet(IS_FULL) as self.fleet:
            self.install_first_roster()
            self.check_allowance()
            self.check_roles()
            self.check_alerts()
            self.check_focus()
            self.check_roster_change()
            self.check_fleet_without_post()
        for description, duration_s, limit_s in self.durations if IS_FULL else []:
            with self.subTest(description):
                self.assertLessEqual(duration_s, limit_s)

    def wait_for_nodes(self, names, predicate, description, start_time=None, limit_s=None):
        pending = set(names)

        def check_nodes():
            pending.difference_update([name for name in pending if predicate(name)])
            return not pending

        start_time = start_time or time.monotonic()
        try:
            wait_until(check_nodes, description)
        except TimeoutError as error:
            raise TimeoutError(
                f"{error}: {sorted(pending)}\n{self.fleet.run_kestrel(POST, 'status', check=False).stdout}"
            ) from None
        duration_s = time.monotonic() - start_time
        print(f"{description}: {len(names)} nodes in {duration_s:.2f} s", flush=True)
        if limit_s:
            self.durations.append((description, duration_s, limit_s))

    def wait_for_roster(self, names, version, description, *timing):
        def has_roster(name):
            return self.fleet.get_json(name, "/v1/status")["fleet"]["roster_version"] == version

        self.wait_for_nodes(names, has_roster, description, *timing)

    def wait_for_focus(self, names, description, *timing):
        self.wait_for_nodes(
            names, lambda name: self.fleet.get_json(name, "/v1/video")["focus"] == [DRONE], description, *timing
        )

    def get_peer(self, peer, name=POST):
        return self.fleet.get_json(name, f"/v1/peers/{peer}")

    def has_alert(self, name, text):
        alerts = self.fleet.get_json(POST, "/v1/status")["alerts"]
        return any(name in alert["peers"] and text in alert["message"] for alert in alerts)

    def list_events(self, name):
        events = map(json.loads, self.fleet.run_kestrel(POST, "events", "--json", "--all", name).stdout.splitlines())
        return [(event["topic"], event["subject"], event["transition"]) for event in events]

    def install_first_roster(self):
        fleet, tables = self.fleet, self.fleet.tables
        tables[POST]["roles"] = ["pilot", "operator"]
        tables[DRONE]["command_ports"] = COMMAND_PORT
        tables[CREW]["peers"] += [DRONE, RELAYED, KILLED, CUT_OFF, NEWCOMER]
        tables[STOLEN]["peers"] += [DRONE, CREW, CUT_OFF, KILLED]
        for link in tables[METERED_DRONE]["links"]:
            link |= {"metered": True, "allowance_bytes": 300_000} if link["name"] == "lte" else {}
        fleet.members.remove(NEWCOMER)
        fleet.run_command("kill", NEWCOMER)
        self.first_roster = fleet.sign_roster()
        for name in fleet.members:
            fleet.install_config(name, fleet.files / "nodes" / name)
            fleet.reload_daemon(name)

        def is_reported(name):
            node = self.get_peer(name)["node"]
            return node and node["roster_version"] == 1 and node["summary_age_ms"] is not None

        def has_stream(name):
            return any(
                stream["usable_rate_kbit"] and stream["received_rate_kbit"]
                for stream in self.get_peer(name)["node"]["streams"]
            )

        self.wait_for_nodes(fleet.members - {POST}, is_reported, "the post has each summary")
        self.wait_for_nodes(
            [name for name in fleet.members if "drone" in name], has_stream, "the post sees each stream"
        )

    def check_allowance(self):
        fleet = self.fleet
        fleet.set_media("cut", METERED_DRONE, ["radio", "mesh", "sat"])
        self.wait_for_nodes(
            [METERED_DRONE],
            lambda name: "has spent its allowance" in fleet.run_kestrel(name, "video").stdout,
            "video stops at the allowance",
        )
        fleet.run_command("kill", METERED_DRONE)
        fleet.start_daemon(METERED_DRONE)
        self.wait_for_nodes(
            [METERED_DRONE],
            lambda name: "spent" in fleet.run_kestrel(name, "allowance").stdout,
            "the total survives a kill",
        )
        self.wait_for_nodes(
            [METERED_DRONE],
            lambda name: fleet.run_kestrel(name, "ping", POST, "--link", "lte", "-c1", check=False).returncode == 0,
            "commands pass the spent link",
        )
        self.wait_for_nodes(
            [METERED_DRONE], lambda name: self.has_alert(name, "link lte has spent its allowance"), "allowance alert"
        )
        self.assertGreaterEqual(fleet.get_json(POST, "/v1/status")["fleet"]["metered_bytes"], 300_000)
        fleet.set_media("restore", METERED_DRONE)

    def check_roles(self):
        fleet = self.fleet
        receiver = fleet.start_program(DRONE, RECEIVER_SCRIPT, COMMAND_PORT, OPEN_PORT)
        senders = [
            fleet.start_program(name, SENDER_SCRIPT, fleet.get_address(DRONE), COMMAND_PORT, OPEN_PORT)
            for name in (CREW, POST)
        ]
        self.wait_for_nodes(
            [DRONE],
            lambda name: self.has_alert(name, f"from {fleet.get_address(CREW)} to its command ports"),
            "refusal alert",
        )
        expected_lines = {
            f"{fleet.get_address(name)} {port}\n"
            for name, port in ((POST, COMMAND_PORT), (POST, OPEN_PORT), (CREW, OPEN_PORT))
        }
        lines = set()
        while not lines >= expected_lines:
            lines.add(receiver.stdout.readline())
        for process in (*senders, receiver):
            process.terminate()
        self.assertEqual(lines | set(receiver.stdout), expected_lines)

    def check_alerts(self):
        """Leaves RADIO_ONLY with only its radio, and RELAYED with only a route through CREW."""
        fleet = self.fleet
        fleet.set_media("cut", RELAYED, ["radio", "lte", "sat"])
        fleet.run_command("event", "block", "--medium", "mesh", "--nodes", RELAYED, "--peers", POST)
        fleet.set_media("cut", f"{DRONE},{RADIO_ONLY}", ["mesh", "lte", "sat"])
        self.wait_for_nodes(
            [DRONE],
            lambda name: self.has_alert(name, "stopped: no live link is fast enough"),
            "stream alert with its cause, by radio",
        )
        self.wait_for_nodes([DRONE, RELAYED], lambda name: self.has_alert(name, "link mesh is dead"), "link alerts")
        # The links are found dead one after another, and the cause follows them.
        for link in ("lte", "sat"):
            self.wait_for_nodes([DRONE], lambda name, link=link: self.has_alert(name, f"link {link} is dead"), link)
        links = self.get_peer(DRONE)["node"]["links"]
        self.assertEqual([link["name"] for link in links if link["commands_to_node"]], [f"radio-{DRONE}"])
        self.wait_for_nodes(
            [DRONE],
            lambda name: "restore a mesh or LTE link" in fleet.run_kestrel(POST, "status", name).stdout,
            "the remedy",
        )
        fleet.set_media("restore", DRONE)
        expected_events = {
            (topic, subject, transition)
            for topic, subject in (("link", "mesh"), ("stream", f"to {POST}"))
            for transition in ("lost", "returned")
        }
        self.wait_for_nodes([DRONE], lambda name: expected_events <= set(self.list_events(name)), "events")

    def check_focus(self):
        fleet = self.fleet
        self.assertIn('lacks the role "operator"', fleet.run_kestrel(CREW, "video", "focus", DRONE, check=False).stderr)
        start_time = time.monotonic()
        fleet.run_kestrel(POST, "video", "focus", DRONE)
        self.wait_for_focus(fleet.members - {RADIO_ONLY}, "focus", start_time, 2)
        self.wait_for_focus([RADIO_ONLY], "focus by radio", start_time, 2)
        self.wait_for_nodes(
            [DRONE],
            lambda name: any(stream["priority"] > 3 for stream in self.get_peer(POST, name)["streams"]),
            "the engine's stream has the priority",
        )

    def check_roster_change(self):
        fleet = self.fleet
        fleet.members ^= {STOLEN, NEWCOMER}
        roster = fleet.sign_roster()
        fleet.set_media("cut", CUT_OFF)
        start_time = time.monotonic()
        fleet.run_kestrel(CREW, "roster", "apply", roster)
        fleet.run_command("kill", KILLED)
        absent = {CUT_OFF, KILLED, NEWCOMER}
        self.wait_for_roster(fleet.members - absent - {RADIO_ONLY}, 2, "roster from a vehicle", start_time, 5)
        self.wait_for_roster([RADIO_ONLY], 2, "roster by radio", start_time, 5)
        self.assertEqual(fleet.get_json(CUT_OFF, "/v1/status")["fleet"]["roster_version"], 1)

        directory = fleet.files / "newcomer"
        directory.mkdir()
        shutil.copy(fleet.configs[NEWCOMER]["node"]["private_key_file"], directory / "private.key")
        run_program(KESTREL, "roster", "join", roster, "--directory", directory)
        fleet.install_config(NEWCOMER, directory)
        fleet.start_daemon(NEWCOMER)
        fleet.start_daemon(KILLED, "--wipe")
        fleet.set_media("restore", CUT_OFF)
        self.wait_for_roster(absent, 2, "roster on the returning nodes")
        self.wait_for_focus(absent, "focus on the returning nodes")
        self.wait_for_nodes(
            fleet.members - {POST},
            lambda name: self.get_peer(name)["node"]["roster_version"] == 2,
            "the post shows each version",
        )
        self.check_revocation()

        edited_roster = fleet.files / "edited.toml"
        edited_roster.write_text(self.first_roster.read_text().replace("version = 1", "version = 9"))
        for path, message in ((self.first_roster, "not newer"), (edited_roster, "not signed")):
            self.assertIn(message, fleet.run_kestrel(POST, "roster", "apply", path, check=False).stderr)

    def check_revocation(self):
        fleet = self.fleet
        self.wait_for_nodes(
            fleet.members, lambda name: "error" in self.get_peer(STOLEN, name), "no node has the revoked peer"
        )
        # A restart makes it try every handshake anew.
        fleet.run_command("kill", STOLEN)
        fleet.start_daemon(STOLEN)
        self.wait_for_nodes(
            [STOLEN], lambda name: fleet.get_json(name, "/v1/status")["uptime_ms"] > 3000, "the revoked node retries"
        )
        status = fleet.get_json(STOLEN, "/v1/status")
        self.assertEqual([peer["name"] for peer in status["peers"] if peer["connected"]], [])
        self.assertEqual(status["fleet"]["roster_version"], 1)

    def check_fleet_without_post(self):
        fleet = self.fleet
        events = self.list_events(DRONE)
        fleet.tables[CREW]["roles"] = ["pilot", "operator"]
        roster = fleet.sign_roster()
        fleet.run_kestrel(CREW, "roster", "apply", roster)
        fleet.run_command("kill", POST)
        neighbors = {DRONE, RELAYED, KILLED, CUT_OFF, NEWCOMER}
        self.wait_for_roster(neighbors, 3, "roster while the post is killed")
        fleet.run_kestrel(CREW, "video", "share", f"{DRONE}=3")
        self.wait_for_nodes(
            neighbors,
            lambda name: fleet.get_json(name, "/v1/video")["weights"] == {DRONE: 3},
            "weights without the post",
        )
        fleet.start_daemon(POST)
        self.wait_for_roster(fleet.members, 3, "roster after the post returns")
        self.assertEqual(self.list_events(DRONE)[: len(events)], events)
        self.check_revocation()


if __name__ == "__main__":
    run_tests()
