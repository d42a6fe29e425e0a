"""A post shows what the other nodes report about themselves, and allowances bind both ends, on real daemons."""

import json
import re
import time
import unittest
from pathlib import Path

from browser import Browser, fetch_text, find_free_port
from lab_driver import Fleet, run_tests, wait_until

SCENARIO = Path(__file__).with_name("summaries.toml").resolve()
ALLOWANCE_BYTES = 400_000
NO_LINK_REASON = "no live link is fast enough for video"


class FleetViewTest(unittest.TestCase):
    def start_fleet(self, *options):
        self.fleet = self.enterContext(Fleet("--traffic", *options, scenario=SCENARIO))

    def run_kestrel(self, node, *arguments):
        return self.fleet.run_command("exec", node, "kestrel", *arguments, check=False).stdout

    def wait_for_summary(self, post, condition, description):
        """Waits until the post has a current summary of the drone that meets `condition`."""

        def is_met():
            summary = json.loads(self.run_kestrel(post, "status", "drone-1", "--json")).get("summary")
            return summary and summary["current"] and condition(summary)

        wait_until(is_met, f"{post} does not show {description}")

    def wait_for_healthy_drone(self, post):
        def is_healthy(summary):
            receptions = [stream["reception"] or {} for stream in summary["streams"]]
            return (
                {link["name"]: link["state"] for link in summary["links"]}["mesh"] == "alive"
                and [(entry["peer"], entry["link"]) for entry in summary["commands"]] == [("pilot-1", "mesh")]
                and len(receptions) == 2
                and all(reception.get("state") == "flowing" and reception["frame_rate"] for reception in receptions)
            )

        self.wait_for_summary(post, is_healthy, "the drone's links, commands and frames")

    def wait_for_event(self, post, kind, *texts, peer="drone-1"):
        def has_event():
            events = map(json.loads, self.run_kestrel(post, "events", "--json").splitlines())
            return any(
                event.get("kind") == kind and peer in event["peers"] and all(t in event["message"] for t in texts)
                for event in events
            )

        wait_until(has_event, f"{post} has no {kind} event with {texts}")


class SummaryTest(FleetViewTest):
    def check_outage(self, check_views):
        for post in ("post-1", "standby-1"):
            self.wait_for_healthy_drone(post)
        self.fleet.run_command("unplug", "mesh", "--nodes", "drone-1")
        self.wait_for_event("post-1", "raised", "video from it has stopped", f"it reports that {NO_LINK_REASON}")
        self.wait_for_event("post-1", "raised", "reports a link down: mesh")

        def has_stopped(summary):
            """A shorter outage is not reported afterwards."""
            return any(
                (stream["peer"], stream["state"], stream["cause"]) == (None, "stopped", "no_link")
                and stream["state_age_ms"] > 3000
                for stream in summary["streams"]
            )

        self.wait_for_summary("post-1", has_stopped, "the stopped stream")
        check_views()
        self.fleet.run_command("plug", "mesh", "--nodes", "drone-1")
        self.wait_for_event("standby-1", "cleared", "reports a link down: mesh")
        self.wait_for_event("standby-1", "raised", "reports that its video has stopped")
        self.fleet.run_command("kill", "post-1")
        self.fleet.run_command("start", "post-1")
        self.wait_for_healthy_drone("post-1")
        self.wait_for_event("post-1", "raised", f"it reports that {NO_LINK_REASON}")

    def test_status_and_events_with_certificates(self):
        def check_status():
            text = self.run_kestrel("post-1", "status")
            self.assertRegex(text, r"drone-1 +mesh +down +\d+ m?s +[\d.]+ m?s ago")
            self.assertRegex(text, rf"drone-1 +this node at \S+ .* none +stopped: {NO_LINK_REASON}")
            self.assertIn("remedy: restore a mesh or LTE link", text)

        self.start_fleet("--set", "certificates=true")
        self.check_outage(check_status)

    def test_dashboard_and_metrics_with_peer_tables(self):
        port = find_free_port()
        url = f"http://127.0.0.1:{port}/"
        browser = self.enterContext(Browser())

        def check_page_and_metrics():
            browser.open_page(url + "#peer=drone-1")
            self.assertRegex(
                browser.wait_for_text("#fleet-video tbody tr", NO_LINK_REASON), r"(?s)stopped.* ago.*restore a mesh"
            )
            self.assertRegex(browser.wait_for_text("#peer tbody tr", "down"), r"mesh\s+down\s+for \d")
            self.assertEqual(browser.list_script_errors(), [])
            metrics = fetch_text(url + "metrics")
            self.assertIn('kestrel_reported_link_state{peer="drone-1",link="mesh"} 3\n', metrics)
            self.assertIn('kestrel_reported_streams{peer="drone-1",state="stopped",cause="no_link"} ', metrics)

        self.start_fleet("--dashboard", "post-1", "--dashboard-port", port)
        self.check_outage(check_page_and_metrics)

        # Nobody can run a command on a lost node.
        self.fleet.run_command("kill", "drone-1")
        browser.wait_for_text("#peer .alert", "contact lost on every link")
        self.assertIn("check the peer's power", browser.wait_for_text("#peer .alert", "video from it has stopped"))
        self.assertNotIn("kestrel status", "".join(browser.list_texts("#peer .alert")))


class AllowanceTest(FleetViewTest):
    """The first post's mesh is metered, so the drone must stop its video."""

    def set_allowance(self, size):
        path = Path(self.fleet.run_command("exec", "post-1", "printenv", "KESTREL_CONFIG").stdout.strip())
        text = re.sub(r"metered = true\nallowance_bytes = \d+\nreset_day = \d+\n", "", path.read_text())
        # The next reset is about two weeks away.
        reset_day = (time.gmtime().tm_mday + 13) % 28 + 1
        keys = f"metered = true\nallowance_bytes = {size}\nreset_day = {reset_day}\n"
        path.write_text(text.replace('name = "mesh"\n', f'name = "mesh"\n{keys}'))
        self.fleet.run_command("kill", "post-1")
        self.fleet.run_command("start", "post-1")

    def get_usage(self):
        links = json.loads(self.run_kestrel("post-1", "status", "--json")).get("links", [])
        return next((link["usage"] for link in links if link["name"] == "mesh"), None) or {}

    def test_spent_allowance_stops_a_peers_video_and_survives_a_crash(self):
        port = find_free_port()
        url = f"http://127.0.0.1:{port}/"
        browser = self.enterContext(Browser())
        self.start_fleet("--set", "certificates=true", "--dashboard", "standby-1", "--dashboard-port", port)
        self.set_allowance(ALLOWANCE_BYTES)
        self.wait_for_event("post-1", "raised", "video", "the allowance of its link is spent")
        self.assertRegex(self.run_kestrel("post-1", "status"), r"post-1 +mesh +[\d.]+ [kM]B +400 kB +spent +\d{4}-")
        self.assertIn("mesh: the allowance is spent", self.run_kestrel("post-1", "events"))
        ping = ("exec", "drone-1", "kestrel", "ping", "post-1", "--link", "mesh", "-c", 5, "--class")
        self.fleet.run_command(*ping, "command")
        result = self.fleet.run_command(*ping, "default", check=False)
        self.assertIn("the allowance of a link is spent", result.stdout + result.stderr)

        self.wait_for_event("standby-1", "raised", "its link mesh: the allowance is spent", peer="post-1")
        browser.open_page(url)
        self.assertRegex(browser.wait_for_text("#usage tbody tr", "post-1"), r"(?s)mesh.*400 kB\s+spent")
        self.assertIn(
            f'kestrel_reported_link_allowance_bytes{{peer="post-1",link="mesh"}} {ALLOWANCE_BYTES}\n',
            fetch_text(url + "metrics"),
        )

        self.set_allowance(1000 * ALLOWANCE_BYTES)
        wait_until(self.get_usage, "the restarted post shows no usage")
        self.assertGreater(self.get_usage()["used_bytes"], 0.7 * ALLOWANCE_BYTES)
        self.wait_for_healthy_drone("post-1")


if __name__ == "__main__":
    run_tests()
