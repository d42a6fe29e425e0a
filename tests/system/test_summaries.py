"""A post shows what the other nodes report about themselves, on real daemons."""

import json
import unittest
from pathlib import Path

from browser import Browser, fetch_text, find_free_port
from lab_driver import Fleet, run_tests, wait_until

SCENARIO = Path(__file__).with_name("summaries.toml").resolve()
NO_LINK_REASON = "no live link is fast enough for video"


class SummaryTest(unittest.TestCase):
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

    def wait_for_event(self, post, kind, *texts):
        def has_event():
            events = map(json.loads, self.run_kestrel(post, "events", "--json").splitlines())
            return any(
                event["kind"] == kind and "drone-1" in event["peers"] and all(t in event["message"] for t in texts)
                for event in events
            )

        wait_until(has_event, f"{post} has no {kind} event with {texts}")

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


if __name__ == "__main__":
    run_tests()
