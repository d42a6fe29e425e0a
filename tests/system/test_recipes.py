"""Runs the blocks of docs/recipes.md in the lab, at 10% loss."""

import contextlib
import json
import os
import random
import re
import signal
import sys
import time
import tomllib
import unittest
from pathlib import Path

from lab_driver import SOURCE_DIRECTORY, Fleet, run_program, run_tests, wait_until

NODES = ("drone-1", "post-1")


def read_recipes():
    """Maps each heading, as a Python identifier, to the language and text of its code blocks."""
    parts = re.split(r"^## (.*)\n", (SOURCE_DIRECTORY / "docs/recipes.md").read_text(), flags=re.MULTILINE)
    return {
        re.sub(r"\W", "_", heading.lower()): re.findall(r"^```(\w+)\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
        for heading, text in zip(parts[1::2], parts[2::2], strict=True)
    }


def kill_process_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


class RecipeCoverageTest(unittest.TestCase):
    def test_every_recipe_has_a_test(self):
        self.assertCountEqual(
            [f"test_{name}" for name in read_recipes()], unittest.TestLoader().getTestCaseNames(RecipeTest)
        )


class RecipeTest(unittest.TestCase):
    """Each test runs the recipe that it is named after."""

    def setUp(self):
        self.fleet = self.enterContext(Fleet("--quiet"))
        self.directory = self.fleet.directory
        (self.directory / "examples").symlink_to(SOURCE_DIRECTORY / "examples")
        self.scripts = {}
        for language, text in read_recipes()[self._testMethodName.removeprefix("test_")]:
            if language == "toml":
                self.extend_node_table(text)
            else:
                node = re.match(r"# On (\S+)\n", text)[1]
                self.assertNotIn(node, self.scripts)
                self.scripts[node] = text
        self.fleet.wait_for_tunnel()
        self.processes = {}

    def get_config_file(self, node):
        return Path(self.fleet.run_command("exec", node, "printenv", "KESTREL_CONFIG").stdout.strip())

    def extend_node_table(self, text):
        for node in NODES:
            config_file = self.get_config_file(node)
            config_file.write_text(config_file.read_text().replace("[node]\n", text))
            self.fleet.run_command("kill", node)
            self.fleet.run_command("start", node)

    def start_script(self, node):
        command = ("exec", node, "bash", "-c", self.scripts[node])
        self.processes[node] = self.fleet.start_command(*command, cwd=self.directory, start_new_session=True)
        self.fleet.callback(kill_process_group, self.processes[node])

    def run_recipe(self, has_arrived, traffic_class, repeats_sender=True):
        """A real-time packet may be lost or precede its receiver, so by default the sender runs until one arrives."""
        for node in self.scripts:
            self.start_script(node)

        def check_progress():
            for node, process in self.processes.items():
                self.assertIn(process.poll(), (None, 0), f"the block on {node} failed")
            if repeats_sender and self.processes["drone-1"].poll() == 0:
                self.start_script("drone-1")
            return has_arrived()

        wait_until(check_progress, "the expected output did not arrive")
        status = json.loads(self.fleet.run_command("exec", "post-1", "kestrel", "status", "--json").stdout)
        self.assertGreater(status["classes"][traffic_class]["delivered_packets"], 0)

    def read_output(self, name):
        path = self.directory / name
        return path.read_bytes() if path.exists() else b""

    def has_decodable_video(self, name="video.h264"):
        options = ("-v", "quiet", "-count_frames", "-show_entries", "stream=nb_read_frames", "-of", "csv=p=0")
        frame_count = run_program("ffprobe", *options, self.directory / name, check=False).stdout.partition("\n")[0]
        return frame_count.isdigit() and int(frame_count) >= 30

    def test_mavlink_with_a_ground_station(self):
        heartbeat = bytes.fromhex(re.search(r"echo (\w+)", self.scripts["drone-1"])[1])
        self.run_recipe(lambda: self.read_output("mavlink.bin").startswith(heartbeat), "position")

    def test_serial_autopilot(self):
        heartbeat = bytes.fromhex("FD090000000101000000000000000203510403E71E")
        autopilot, device = os.openpty()
        self.addCleanup(os.close, autopilot)
        self.addCleanup(os.close, device)
        self.fleet.environment["AUTOPILOT"] = os.ttyname(device)

        def has_heartbeat():
            for part in (heartbeat[:7], heartbeat[7:]):
                os.write(autopilot, part)
                time.sleep(0.01)
            return heartbeat in self.read_output("mavlink.bin")

        self.run_recipe(has_heartbeat, "position")

    def test_rtsp_camera(self):
        self.fleet.start_server("drone-1", 8554, sys.executable, Path(__file__).with_name("rtsp_camera.py"), 8554)
        self.fleet.environment["CAMERA"] = "rtsp://127.0.0.1:8554/camera"
        self.run_recipe(lambda: self.has_decodable_video("video.ts"), "video")

    def test_tak(self):
        self.run_recipe(lambda: b'uid="drone-1"' in self.read_output("positions.xml"), "position")

    def test_rtp_video(self):
        self.run_recipe(self.has_decodable_video, "video")

    def test_video_that_follows_the_links(self):
        self.run_recipe(self.has_decodable_video, "video")

        def has_resumed():
            self.assertIsNone(self.processes["drone-1"].poll(), "the sender exited at the restart of its daemon")
            status = json.loads(self.fleet.run_command("exec", "drone-1", "kestrel", "status", "--json").stdout)
            return status["classes"]["video"]["offered_packets"] > 100

        self.fleet.run_command("kill", "drone-1")
        self.fleet.run_command("start", "drone-1")
        self.fleet.wait_for_tunnel()
        wait_until(has_resumed, "the video did not resume after the restart")

    def test_push_to_talk(self):
        self.run_recipe(lambda: len(self.read_output("voice.pcm").replace(b"\0", b"")) > 48_000, "voice")

    def test_log_upload(self):
        content = random.Random(1).randbytes(500_000)
        (self.directory / "flight-12").mkdir()
        (self.directory / "flight-12/sensor.log").write_bytes(content)
        self.run_recipe(lambda: self.processes["drone-1"].poll() == 0, "bulk", repeats_sender=False)
        state_directory = tomllib.loads(self.get_config_file("post-1").read_text())["node"]["state_directory"]
        self.assertTrue(Path(state_directory, "inbox/drone-1/flight-12/sensor.log").read_bytes() == content)

    def test_sensor_records(self):
        def is_acknowledged():
            status = json.loads(self.fleet.run_command("exec", "post-1", "kestrel", "status", "--json").stdout)
            return any(self.directory.glob("record-*")) and status["bulk"]["usage"]["inbox"]["count"] == 0

        self.run_recipe(is_acknowledged, "bulk")
        self.assertEqual([path.read_bytes() for path in self.directory.glob("record-*")], [b"wind_kmh=42"])

        self.fleet.run_command("kill", "post-1")
        self.fleet.run_command("start", "post-1")
        self.scripts["drone-1"] = self.scripts["drone-1"].replace("reading-17", "reading-18")
        self.start_script("drone-1")
        wait_until(lambda: len(list(self.directory.glob("record-*"))) == 2, "the loop ended at the restart")


if __name__ == "__main__":
    run_tests()
