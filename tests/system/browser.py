"""Drives the dashboard in headless Chromium."""

import http.server
import json
import os
import shutil
import socket
import threading
import urllib.request

from lab_driver import SOURCE_DIRECTORY, TIMEOUT_S, wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.action_chains import ActionChains

DESKTOP_SIZE = (1600, 1000)
PHONE_SIZE = (390, 700)
CHROMIUM_FLAGS = (
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
)


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def fetch_text(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=TIMEOUT_S) as response:
        return response.read().decode()


def fetch_json(url):
    return json.loads(fetch_text(url))


class Browser(webdriver.Chrome):
    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        options.ignore_local_proxy_environment_variables()
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        # Chromium refuses to start as root with its sandbox.
        for flag in CHROMIUM_FLAGS + (("--no-sandbox",) if os.geteuid() == 0 else ()):
            options.add_argument(flag)
        super().__init__(options=options, service=Service(shutil.which("chromedriver")))

    def open_page(self, url, size=DESKTOP_SIZE):
        metrics = {"width": size[0], "height": size[1], "deviceScaleFactor": 1, "mobile": False}
        self.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        self.get("about:blank")
        self.get(url)

    def list_texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.innerText)"
        return self.execute_script(script, selector)

    def wait_for_text(self, selector, text):
        """Returns the whole text of the first element that contains `text`."""
        matches = []

        def find_matches():
            matches.extend(content for content in self.list_texts(selector) if text in content)
            return matches

        wait_until(find_matches, f"no {selector} contains {text!r}")
        return matches[0]

    def press_keys(self, *keys):
        ActionChains(self).send_keys(*keys).perform()

    def list_script_errors(self):
        return [entry["message"] for entry in self.get_log("browser") if entry["source"] != "network"]


class PageServer(http.server.ThreadingHTTPServer):
    """Serves the files of web/ with the JSON `documents`, which a test may change."""

    class Handler(http.server.SimpleHTTPRequestHandler):
        def __init__(self, *arguments):
            super().__init__(*arguments, directory=SOURCE_DIRECTORY / "web")

        def do_GET(self):
            document = self.server.documents.get(self.path.partition("?")[0])
            if document is None:
                return super().do_GET()
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(document).encode())

        def log_message(self, *arguments):
            pass

    def __init__(self, documents):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.documents = documents
        self.url = f"http://127.0.0.1:{self.server_port}/"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *details):
        self.shutdown()
        super().__exit__(*details)
