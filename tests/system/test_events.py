"""`kestrel events` on real daemons."""

import json
import os
import signal
import socket
import struct
import tomllib
import unittest
from pathlib import Path

from lab_driver import Fleet, run_tests, wait_until


class EventTest(unittest.TestCase):
    def setUp(self):
        self.fleet = self.enterContext(Fleet())
        self.fleet.wait_for_tunnel()
        config = tomllib.loads(self.fleet.run_command("exec", "post-1", "sh", "-c", 'cat "$KESTREL_CONFIG"').stdout)
        self.log_path = Path(config["node"]["state_directory"], "events.jsonl")
        self.socket_path = config["node"]["control_socket"]

    def reload_post(self):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(self.socket_path)
            credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, struct.calcsize("3i"))
        os.kill(struct.unpack("3i", credentials)[0], signal.SIGHUP)

    def run_kestrel(self, *arguments, check=True):
        return self.fleet.run_command("exec", "post-1", "kestrel", *arguments, check=check)

    def list_events(self, *options):
        output = self.run_kestrel("events", "--json", *options, check=False).stdout
        return [event for event in map(json.loads, output.splitlines()) if "error" not in event]

    def wait_for_event(self, kind, text):
        def find_event():
            return next((e for e in self.list_events() if e["kind"] == kind and text in e["message"]), None)

        wait_until(find_event, f"no {kind} event contains {text!r}")
        return find_event()

    def restart_post(self):
        """Kills the daemon once its file has every event."""
        events = self.list_events()
        wait_until(
            lambda: self.log_path.is_file() and self.log_path.read_text().count("\n") >= len(events),
            "the events were not written",
        )
        self.fleet.run_command("kill", "post-1")
        self.fleet.run_command("start", "post-1")
        wait_until(
            lambda: sum(event["message"] == "the daemon started" for event in self.list_events()) == 2,
            "the log does not have both starts",
        )
        return events

    def test_outage_and_actions_survive_a_crash(self):
        self.fleet.run_command("kill", "drone-1")
        raised = self.wait_for_event("raised", "contact lost on every link")
        self.assertEqual((raised["peers"], raised["severity"]), (["drone-1"], "failing"))
        self.fleet.run_command("start", "drone-1")

        def spans_outage(event):
            is_end = (event["kind"], event["topic"], event["peers"]) == ("cleared", "peer", ["drone-1"])
            # The two times come from different readings of the clocks.
            return is_end and event["time_ms"] - event["duration_ms"] - 1000 <= raised["time_ms"] < event["time_ms"]

        wait_until(lambda: any(map(spans_outage, self.list_events())), "the end of the outage was not logged")

        self.run_kestrel("bulk", "retry", "drone-1")
        self.wait_for_event("action", 'bulk retry peer="drone-1": count=0')
        self.reload_post()
        self.wait_for_event("action", "the configuration was reloaded")

        events = self.restart_post()
        current_events = self.list_events("--since", "1h")
        self.assertEqual([event for event in events if event not in current_events], [])
        self.assertRegex(
            self.run_kestrel("events").stdout, r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d .* ended +drone-1: .*lasted"
        )

    def test_traffic_and_events_continue_while_the_file_cannot_be_written(self):
        self.wait_for_event("daemon", "the daemon started")
        wait_until(lambda: self.log_path.exists() and self.log_path.stat().st_size > 0, "the start was not written")
        link_path = self.log_path.with_name("link")
        link_path.symlink_to("/dev/full")
        link_path.replace(self.log_path)
        self.run_kestrel("bulk", "purge", "drone-1")
        self.wait_for_event("action", "bulk purge")
        wait_until(lambda: "only in memory" in self.run_kestrel("events").stderr, "the failure was not reported")
        self.fleet.ping_post()

        self.log_path.unlink()
        self.restart_post()
        self.wait_for_event("action", "bulk purge")


if __name__ == "__main__":
    run_tests()
