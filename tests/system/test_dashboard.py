"""The dashboard in a real browser."""

import copy
import tempfile
import unittest
from pathlib import Path

from browser import DESKTOP_SIZE, PHONE_SIZE, Browser, PageServer, fetch_json, find_free_port
from lab_driver import LAB_PROGRAM, PAIR_SCENARIO, Fleet, run_program, run_tests, wait_until
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

PEER_NAMES = "#grid tbody th"


class BrowserTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.browser = cls.enterClassContext(Browser())

    def tearDown(self):
        self.assertEqual(self.browser.list_script_errors(), [])


class OutagePageTest(BrowserTest):
    """Real daemons."""

    def setUp(self):
        port = find_free_port()
        self.fleet = self.enterContext(Fleet("--dashboard", "post-1", "--dashboard-port", port))
        self.url = f"http://127.0.0.1:{port}/"
        self.browser.open_page(self.url)
        self.wait_for_live_paths()

    def wait_for_live_paths(self):
        wait_until(lambda: len(self.browser.list_texts("#grid :is(.good, .lossy)")) == 3, "a path is not alive")

    def test_silent_cut_is_named_and_leaves_a_trace(self):
        for medium in ("mesh", "lte"):
            self.fleet.run_command("cut", medium)
        self.browser.wait_for_text("#alerts .alert", "drone-1: no answer on lte, mesh; commands use radio")
        self.browser.open_page(self.url + "#peer=drone-1")
        self.browser.wait_for_text("#peer .alert", "no answer on lte, mesh")
        dead_rows = []

        def read_dead_rows():
            dead_rows[:] = [row for row in self.browser.list_texts("#peer tbody tr") if "dead" in row]
            return len(dead_rows) >= 2

        # A path that has just failed reads "receive-only" while its last received frame is recent.
        wait_until(read_dead_rows, "fewer than two paths read dead")
        for row in dead_rows:
            self.assertRegex(row, r"\ds? m?s ago")
            self.assertNotIn("%", row)

        self.fleet.run_command("kill", "drone-1")
        self.browser.wait_for_text("#alerts .alert", "contact lost on every link")
        self.assertRegex(self.browser.wait_for_text("#alerts time", "Since"), r"Since .*\d\d:\d\d:\d\d \(.+\)")
        self.browser.wait_for_text("#events li", "contact lost on every link")
        for medium in ("mesh", "lte"):
            self.fleet.run_command("restore", medium)
        self.fleet.run_command("start", "drone-1")
        self.wait_for_live_paths()
        self.browser.open_page(self.url)
        self.browser.wait_for_text("#events li", "drone-1: contact lost on every link")
        self.assertRegex(self.browser.wait_for_text("#events li", "ended after"), r"\d\d:\d\d:\d\d\s+ended after \d")

    def test_hung_daemon_is_not_live_while_the_request_waits(self):
        self.browser.execute_script("AbortSignal.timeout = () => new AbortController().signal")
        # The request in progress may still have a timeout.
        self.browser.execute_async_script(
            "const [finish] = arguments, fetchResource = fetch;"
            "fetch = (...values) => (finish(), fetchResource(...values));"
        )
        self.fleet.run_command("pause", "post-1")
        self.browser.wait_for_text("#connection", "No answer from the daemon")
        self.fleet.run_command("resume", "post-1")
        self.browser.wait_for_text("#connection", "Live")


class LayoutTest(BrowserTest):
    """A real daemon's documents, with copies of its one peer."""

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        port = find_free_port()
        with Fleet("--dashboard", "post-1", "--dashboard-port", port):

            def fetch_healthy_status():
                cls.documents = {
                    path: fetch_json(f"http://127.0.0.1:{port}{path}") for path in ("/v1/status", "/v1/events")
                }
                return not cls.documents["/v1/status"]["alerts"]

            wait_until(fetch_healthy_status, "an alert remains")

    def open_fleet(self, names, size=DESKTOP_SIZE):
        self.server = self.enterContext(PageServer(copy.deepcopy(self.documents)))
        self.status = self.server.documents["/v1/status"]
        self.status["peers"] = [copy.deepcopy(self.status["peers"][0]) | {"name": name} for name in names]
        self.browser.open_page(self.server.url, size)
        self.wait_for_rows(len(names))

    def wait_for_rows(self, count):
        wait_until(lambda: len(self.browser.list_texts(PEER_NAMES)) == count, f"the grid does not have {count} rows")

    def add_alert(self, name, message="no answer on lte, mesh; commands use radio"):
        alert = {"severity": "warning", "topic": "link", "message": message, "remedy": "check the antennas"}
        self.status["alerts"].insert(0, alert | {"peers": [name], "links": [], "duration_ms": 16_000})
        self.browser.wait_for_text("#alerts .alert", f"{name}: {message}")

    def get_focused_text(self):
        return self.browser.execute_script("return document.activeElement.innerText")

    def focus_link(self, section, name):
        self.browser.execute_script("document.querySelector(arguments[0]).focus()", f'{section} a[href="#peer={name}"]')

    def test_peer_in_an_alert_is_a_problem_and_comes_first_of_1000(self):
        self.open_fleet([f"engine-{number}" for number in range(1, 1001)])
        self.add_alert("engine-777")
        self.assertEqual(self.browser.list_texts(PEER_NAMES)[:3], ["engine-777", "engine-1", "engine-2"])
        self.browser.find_element(By.ID, "problems-only").click()
        self.assertEqual(self.browser.list_texts(PEER_NAMES), ["engine-777"])

    def add_summaries(self, text, stopped_name):
        """Gives each peer a summary in which every free text is `text`."""
        item = {"peer": text, "destination": text, "state": "flowing", "state_age_ms": 9000}
        figures = {"offered_rate_kbit": 4000, "usable_rate_kbit": 900, "shed_ratio": 0, "reception": None}
        for peer in self.status["peers"]:
            stream = item | figures | {"cause": None, "reason": None, "remedy": None}
            if peer["name"] == stopped_name:
                stream |= {"state": "stopped", "cause": "no_link", "reason": "no live link", "remedy": "restore one"}
            peer["summary"] = {"age_ms": 4000, "current": True, "omitted_count": 0, "streams": [stream]} | {
                "links": [{"name": text, "state": "alive", "state_age_ms": 9000}],
                "commands": [{"peer": text, "link": text, "failing": False, "state_age_ms": 9000}],
                "incoming_streams": [item | {"frame_rate": 30}],
            }
        self.browser.wait_for_text("#fleet-video tbody tr", "restore one")

    def test_stopped_stream_comes_first_of_1000(self):
        self.open_fleet([f"engine-{number}" for number in range(1, 1001)])
        self.add_summaries("mesh", "engine-777")
        self.assertEqual(self.browser.list_texts("#fleet-video td:first-child")[:2], ["engine-777", "engine-1"])
        self.browser.wait_for_text("#grid .command-link", "mesh")

    def test_focus_and_fallback_are_shown(self):
        self.open_fleet(["a"])
        self.add_summaries("mesh", "a")
        self.status["peers"][0]["summary"]["streams"][0].update(focused=True, on_fallback=True)
        self.status["video_focus"] = {"node": "a", "issuer": "post-1", "remaining_ms": 540_000, "state": "confirmed"}
        self.browser.wait_for_text("#fleet-video .note", "Focus: a for 9 min more, set by post-1")
        self.assertIn("focused", self.browser.wait_for_text("#fleet-video tbody tr", "of its fallback"))

    def test_summary_text_stays_text_and_an_old_summary_is_marked(self):
        markup = "<img src=x onerror=alert(1)>"
        self.open_fleet(["a"])
        self.add_summaries(markup, "a")
        self.browser.open_page(self.server.url + "#peer=a")
        for selector in ("#peer td", "#fleet-video td", "#grid td"):
            self.browser.wait_for_text(selector, markup)
        self.assertEqual(self.browser.list_texts("main img"), [])
        self.status["peers"][0]["summary"]["current"] = False
        self.assertIn("may be outdated", self.browser.wait_for_text("#fleet-video tbody tr", "was stopped"))
        self.assertEqual(self.browser.list_texts("#grid .command-link"), [])

    def test_long_names_are_whole(self):
        names = [f"strike_team_engine-{number}" for number in range(1, 13)] + ["W" * 63]
        for size in (DESKTOP_SIZE, PHONE_SIZE):
            self.open_fleet(names, size)
            cut_names = self.browser.execute_script(
                "return [...document.querySelectorAll('#grid tbody :is(th, a)')]"
                ".filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.innerText)"
            )
            self.assertEqual(cut_names, [], size)

    def test_search_ignores_surrounding_spaces(self):
        self.open_fleet(["engine-1", "drone-1"])
        self.browser.find_element(By.ID, "name-filter").send_keys(" Engine-1 ")
        self.assertEqual(self.browser.list_texts(PEER_NAMES), ["engine-1"])

    def test_panel_opens_at_its_top_on_a_phone_and_escape_closes_it(self):
        self.open_fleet([f"engine-{number}" for number in range(1, 41)], PHONE_SIZE)
        self.status["peers"][-1]["paths"] *= 3
        self.add_alert("engine-1")
        self.focus_link("#grid", "engine-40")
        self.browser.press_keys(Keys.ENTER)
        self.browser.wait_for_text("#peer h2", "engine-40")
        panel, header = self.browser.execute_script(
            "return ['#peer', 'header'].map((selector) => document.querySelector(selector).getBoundingClientRect())"
        )
        self.assertGreater(panel["height"], PHONE_SIZE[1])
        self.assertAlmostEqual(panel["top"], header["bottom"], delta=2)
        self.browser.press_keys(Keys.ESCAPE)
        wait_until(lambda: not self.browser.list_texts("#peer h2"), "the panel is still open")
        self.assertEqual(self.get_focused_text(), "engine-40")

    def test_new_alert_leaves_the_focus_on_its_peer(self):
        self.open_fleet(["a", "b", "c", "d"])
        self.add_alert("b")
        self.focus_link("#alerts", "b")
        self.add_alert("c", "stopped answering")
        self.assertEqual(self.get_focused_text(), "b")
        self.focus_link("#grid", "a")
        self.add_alert("d", "link is down")
        self.assertEqual(self.get_focused_text(), "a")

    def test_event_text_stays_text(self):
        self.open_fleet(["a"])
        markup = "<img src=x onerror=alert(1)>"
        self.server.documents["/v1/events"]["events"][0].update(message=markup, peers=[markup], links=[markup])
        self.status["event_revision"] += 1
        self.browser.wait_for_text("#events li", f"{markup}, {markup}: {markup}")
        self.assertEqual(self.browser.list_texts("#events img"), [])


class LabReportPageTest(BrowserTest):
    def test_cut_has_its_true_length_and_its_cost_says_missed(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        scenario, report = directory / "scenario.toml", directory / "report.html"
        scenario.write_text(
            PAIR_SCENARIO.read_text() + 'event = [{ at_s = 1.8, action = "down", medium = "mesh" },'
            ' { at_s = 3.3, action = "up", medium = "mesh" }]'
        )
        run_program(LAB_PROGRAM, "simulate", scenario, "--duration", 6, "--html", report)
        self.browser.open_page(report.as_uri())
        self.assertEqual(
            self.browser.list_texts("th")[-4:], ["Commands missed", "Voice missed", "Positions missed", "Frames missed"]
        )
        # Returns for how many seconds the line is below its top.
        drawn_seconds = self.browser.execute_script("""
            const texts = [...document.querySelector("svg").querySelectorAll("text")];
            const getX = (label) => texts.findLast((text) => text.textContent === label).x.baseVal[0].value;
            const path = texts.find((text) => text.textContent === "mesh.up").previousElementSibling;
            const points = Array.from({ length: path.getTotalLength() }, (_, index) => path.getPointAtLength(index))
              .filter(({ x }) => x <= getX("6"));
            const top = Math.min(...points.map(({ y }) => y));
            const xs = points.filter(({ y }) => y > top + 1).map(({ x }) => x);
            return (Math.max(...xs) - Math.min(...xs)) / (getX("6") - getX("5"));
        """)
        self.assertAlmostEqual(drawn_seconds, 1.5, delta=0.15)


if __name__ == "__main__":
    run_tests()
