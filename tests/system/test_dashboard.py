"""The dashboard of a running fleet, in Chromium, by keyboard and at a phone's size."""

import shutil
import socket
import tempfile
import unittest
from pathlib import Path

from lab_driver import Fleet, run_tests, wait_until
from selenium import webdriver
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

ENGINE = "mutual_aid_strike_en"
SCENARIO = f"""
seed = 1
duration_s = 900
group = [
  {{ name = "drone", count = 2, media = ["mesh", "lte"] }},
  {{ name = "{ENGINE}", count = 12, media = ["mesh", "lte"] }},
  {{ name = "post", count = 1, media = ["mesh", "lte"] }},
]
medium = [
  {{ name = "mesh", type = "shared", rate_kbit = 50000, delay_ms = 10 }},
  {{ name = "lte", type = "access", wired = "post", rate_kbit = 20000, delay_ms = 15 }},
]
flow = [
  {{ class = "command", from = "post", to = ["drone", "{ENGINE}"], rate_hz = 2, payload_bytes = 23 }},
  {{ class = "video", from = "drone", to = "post", rate_kbit = 200 }},
]
"""
PHONE = {"width": 390, "height": 600, "deviceScaleFactor": 1, "mobile": True}


def start_browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in ("--headless", "--no-sandbox", "--disable-background-networking", "--disable-component-update"):
        options.add_argument(argument)
    options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


class BrowserTest(unittest.TestCase):
    def test_operator_uses_page(self):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        scenario = Path(self.enterContext(tempfile.TemporaryDirectory()), "scenario.toml")
        scenario.write_text(SCENARIO)
        options = ("--traffic", "--dashboard", "post-1", "--dashboard-port", port)
        self.fleet = self.enterContext(Fleet(*options, scenario=scenario))
        self.browser = self.enterContext(start_browser())
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", PHONE)
        self.browser.get(f"http://127.0.0.1:{port}/")
        wait_until(lambda: self.get_text("#video").count("flowing") == 2, "two streams")
        self.check_layout()
        self.check_filter()
        self.check_peer_panel()
        self.check_problems()
        self.check_hidden_tab()
        self.assertEqual(self.browser.get_log("browser"), [])

    def evaluate_script(self, expression):
        return self.browser.execute_script(f"return {expression}")

    def get_text(self, selector):
        return self.evaluate_script(f"document.querySelector('{selector}').innerText")

    def get_edge(self, selector, edge="top"):
        return self.evaluate_script(f"document.querySelector('{selector}').getBoundingClientRect().{edge}")

    def list_grid_names(self):
        return self.evaluate_script("[...document.querySelectorAll('#grid a')].map((link) => link.textContent)")

    def get_focused_text(self):
        return self.evaluate_script("document.activeElement.textContent")

    def focus_peer(self, name):
        self.evaluate_script(f"document.querySelector('#grid a[title=\"{name}\"]').focus()")

    def press_keys(self, *keys):
        ActionChains(self.browser).send_keys(*keys).perform()

    def check_layout(self):
        self.assertLessEqual(self.evaluate_script("document.documentElement.scrollWidth"), PHONE["width"])
        clipped_names = (
            "[...document.querySelectorAll('#grid a')].filter((link) => link.scrollWidth > link.clientWidth)"
        )
        self.assertEqual(self.evaluate_script(clipped_names), [])
        self.evaluate_script("document.querySelectorAll('#grid tbody tr')[6].scrollIntoView()")
        self.assertLess(self.get_edge("#grid table"), 0)
        self.assertAlmostEqual(self.get_edge("#grid thead"), self.get_edge("header", "bottom"), delta=3)

    def check_filter(self):
        self.browser.find_element(By.ID, "name-filter").send_keys(" Drone 2 ")
        self.assertEqual(self.list_grid_names(), ["drone-2"])
        self.press_keys(Keys.BACKSPACE * 9)
        self.assertEqual(len(self.list_grid_names()), 14)

    def check_peer_panel(self):
        name = f"{ENGINE}-12"
        self.focus_peer(f"{ENGINE}-11")
        self.press_keys(Keys.TAB, Keys.ENTER)
        wait_until(lambda: self.get_focused_text().startswith(name + " "), "the panel's heading has the focus")
        self.assertTrue(0 <= self.get_edge("#peer h2") - self.get_edge("header", "bottom") < 60)
        self.assertLessEqual(self.evaluate_script("document.documentElement.scrollWidth"), PHONE["width"])
        self.press_keys(Keys.ESCAPE)
        wait_until(lambda: not self.get_text("#peer"), "the panel closes")
        self.assertEqual(self.get_focused_text(), name)

    def check_problems(self):
        name = f"{ENGINE}-7"
        self.browser.find_element(By.ID, "problems-only").send_keys(Keys.SPACE)
        self.fleet.run_command("cut", "mesh", "--nodes", name)
        wait_until(lambda: "link mesh is dead" in self.get_text("#alerts") and name in self.list_grid_names(), "a link")
        self.focus_peer(name)
        self.fleet.run_command("kill", "drone-1")
        wait_until(
            lambda: "drone-1" in self.list_grid_names() and "video has stopped" in self.get_text("#alerts"), "a stream"
        )
        self.assertEqual(self.get_focused_text(), name)

    def check_hidden_tab(self):
        """A minimized window's page is hidden, like a tab in the background."""
        self.fleet.run_command("start", "drone-1")
        self.fleet.run_command("restore", "mesh")
        wait_until(lambda: "stream to post-1 returned" in self.get_text("#events"), "the stream returns")
        self.browser.minimize_window()
        wait_until(lambda: self.evaluate_script("document.hidden"), "the page is hidden")
        self.fleet.run_command("kill", "drone-2")
        wait_until(lambda: self.browser.title.startswith("✕") and "drone-2" in self.browser.title, "the title")
        self.browser.maximize_window()
        self.browser.refresh()
        pattern = r"\d\d:\d\d:\d\d\s+drone-1 stream to post-1 returned after"
        wait_until(lambda: "drone-2 peer lost" in self.get_text("#events"), "the history after a reload")
        self.assertRegex(self.get_text("#events"), pattern)


if __name__ == "__main__":
    run_tests()
