"""The video focus, fallback streams and keyframe requests, with real daemons, encoders and players."""

import json
import re
import subprocess
import sys
import time
import unittest
from pathlib import Path

from lab_driver import SOURCE_DIRECTORY, Fleet, run_program, run_tests, wait_until
from media import FFMPEG

POST, DRONE, OTHER_DRONE, VEHICLE = "post-1", "drone-1", "drone-2", "vehicle-1"
FALLBACK_RULE = '[[rule]]\nclass = "video"\nports = "5600-5603"\nfallback_ports = "5700-5703"\n'
# Prints the number of each frame that starts with an SPS.
KEYFRAME_LISTENER = """
import socket
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("", 5600))
origin = None
while True:
    packet = server.recv(2000)
    if packet[12] & 31 == 7:
        timestamp = int.from_bytes(packet[4:8], "big")
        origin = timestamp if origin is None else origin
        print(round((timestamp - origin) % 2**32 / 9000), flush=True)
"""


class VideoFleetTest(unittest.TestCase):
    def setUp(self):
        self.fleet = self.enterContext(Fleet("--quiet", scenario=Path(__file__).with_name("video.toml")))
        self.fleet.wait_for_tunnel()

    def restart_node(self, node, edit_config=lambda text: text):
        path = Path(self.fleet.run_command("exec", node, "printenv", "KESTREL_CONFIG").stdout.strip())
        path.write_text(edit_config(path.read_text()))
        self.fleet.run_command("kill", node)
        self.fleet.run_command("start", node)
        self.run_kestrel(node, "wait", "--timeout", "100")

    def run_kestrel(self, node, *arguments, check=True):
        return self.fleet.run_command("exec", node, "kestrel", *arguments, check=check)

    def list_streams(self, node):
        return self.fleet.get_status(node)["peers"][0]["streams"]


class FocusTest(VideoFleetTest):
    def get_focus(self, node):
        return json.loads(self.run_kestrel(node, "video", "focus", "--json").stdout)

    def wait_for_focused_stream(self, expected_node):
        def is_focused(node):
            return [stream["focused"] for stream in self.list_streams(node)] == [node == expected_node]

        wait_until(lambda: all(map(is_focused, (DRONE, OTHER_DRONE))), f"the focus is not on {expected_node}")

    def set_focus(self, *arguments):
        """A saturated machine may confirm it only after the command has returned."""
        self.assertRegex(self.run_kestrel(POST, "video", "focus", *arguments, check=False).stdout, arguments[0])

    def test_focus_moves_survives_restarts_and_ends(self):
        encoder = "-re -f lavfi -i testsrc2=size=160x90:rate=10 -g 10 -c:v libx264 -preset ultrafast -tune zerolatency"
        for node in (DRONE, OTHER_DRONE):
            loop = f'trap "kill \\$!; exit" TERM; while :; do "$@" -f rtp rtp://{POST}:5600 >/dev/null & wait; done'
            self.fleet.start_command("exec", node, "sh", "-c", loop, "sh", *FFMPEG, *encoder.split())
        self.wait_for_focused_stream(None)
        self.set_focus(DRONE, "--for", "1h")
        self.wait_for_focused_stream(DRONE)
        wait_until(lambda: self.get_focus(POST)["state"] == "confirmed", "the post has no confirmation")
        self.assertIn(f"The video of {DRONE} goes first", self.run_kestrel(POST, "status").stdout)

        for node in (DRONE, POST):
            self.restart_node(node)
            self.wait_for_focused_stream(DRONE)
            wait_until(lambda: (self.get_focus(POST) or {}).get("state") == "confirmed", "the post has lost the focus")

        self.set_focus(OTHER_DRONE)
        self.wait_for_focused_stream(OTHER_DRONE)
        self.assertEqual(self.run_kestrel(POST, "video", "focus", "--clear").stdout, "No video focus is in force.\n")
        self.wait_for_focused_stream(None)
        self.run_kestrel(POST, "video", "focus", DRONE, "--for", "2s", check=False)
        wait_until(lambda: "its video focus expired" in self.run_kestrel(POST, "events").stdout, "no expiry was logged")
        self.wait_for_focused_stream(None)
        events = self.run_kestrel(POST, "events").stdout
        self.assertRegex(events, rf"action +{OTHER_DRONE}: {POST} put its video first")
        self.assertRegex(events, rf"action +{OTHER_DRONE}: {POST} ended its video focus")

    def test_stored_focus_and_refusals(self):
        self.fleet.run_command("kill", DRONE)
        result = self.run_kestrel(POST, "video", "focus", DRONE, check=False)
        self.assertEqual(result.returncode, 1)
        self.assertIn("has not answered yet", result.stdout)
        config = Path(self.fleet.run_command("exec", POST, "printenv", "KESTREL_CONFIG").stdout.strip()).read_text()
        state_directory = Path(re.search(r"state_directory = [\"'](.*)[\"']", config)[1])
        wait_until((state_directory / "video-focus").exists, "the focus was not stored")
        self.restart_node(POST)
        wait_until(lambda: self.get_focus(POST), "the post has lost the focus")
        self.fleet.run_command("start", DRONE)
        wait_until(lambda: self.get_focus(POST)["state"] == "confirmed", "the drone did not get the focus")

        self.restart_node(VEHICLE, lambda text: text.replace("[node]\n", '[node]\nrole = "crew"\n'))
        for node, arguments, expected_error in (
            (VEHICLE, [POST], "role post or pilot"),
            (VEHICLE, ["--clear"], "role post or pilot"),
            (POST, ["drone-9"], 'no peer is named "drone-9"'),
            (POST, [DRONE, "--for", "25h"], "out of range"),
            (POST, [DRONE, "--clear"], "excludes"),
        ):
            result = self.run_kestrel(node, "video", "focus", *arguments, check=False)
            self.assertNotEqual(result.returncode, 0)
            self.assertIn(expected_error, result.stderr)
        self.assertEqual(self.get_focus(POST)["node"], DRONE)


class FallbackTest(VideoFleetTest):
    """A player's frames are compared with a local decode of the two clips."""

    def setUp(self):
        super().setUp()
        self.restart_node(DRONE, lambda text: text.replace("[[rule]]", FALLBACK_RULE + "[[rule]]", 1))
        self.clips = {"main": self.fleet.directory / "main.ts", "small": self.fleet.directory / "small.ts"}
        for name, size, rate in (("main", "640x360", "2500k"), ("small", "320x180", "200k")):
            options = (
                f"-f lavfi -i testsrc2=size={size}:rate=30 -t 3 -c:v libx264 -preset ultrafast -tune zerolatency -g 30"
                f" -threads 1 -b:v {rate} -maxrate {rate} -bufsize {rate}"
            )
            run_program(*FFMPEG, *options.split(), self.clips[name])

    def check_player(self, port, player, decode_clip, hash_pattern, url_options):
        sources = {
            frame_hash: name
            for name, clip in self.clips.items()
            for frame_hash in re.findall(hash_pattern, decode_clip(clip))
        }
        self.assertEqual(len(sources), 180)
        log_path = self.fleet.directory / "player.log"
        log = self.enterContext(log_path.open("w"))
        process = self.fleet.start_command("exec", POST, *player, stdout=log, stderr=log)
        self.fleet.callback(process.kill)  # ffmpeg defers SIGTERM while it waits for a packet.
        for name, clip_port in (("main", port), ("small", port + 100)):
            sender = ("-re", "-stream_loop", -1, "-i", self.clips[name], "-c", "copy", "-f", "rtp")
            url = f"rtp://{POST}:{clip_port}{url_options}"
            self.fleet.start_command("exec", DRONE, *FFMPEG, *sender, url, stdout=subprocess.DEVNULL)

        def list_frames():
            return [sources.get(frame_hash) for frame_hash in re.findall(hash_pattern, log_path.read_text())]

        for rate_kbit, expected_source in ((20000, "main"), (1000, "small"), (20000, "main")):
            self.fleet.run_command("set", "mesh", f"rate_kbit={rate_kbit}")
            start = len(list_frames())
            wait_until(
                lambda start=start, name=expected_source: list_frames()[start:].count(name) >= 45,
                f"the player did not show the {expected_source} stream at {rate_kbit} kbit/s",
            )
            if expected_source == "small":
                wait_until(lambda: "its fallback is sent" in self.run_kestrel(DRONE, "status").stdout, "no such status")
        self.assertIsNone(process.poll())

    def test_ffmpeg_with_fragmented_datagrams(self):
        description = self.fleet.directory / "stream.sdp"
        description.write_text("v=0\nc=IN IP4 0.0.0.0\nm=video 5600 RTP/AVP 96\na=rtpmap:96 H264/90000\n")
        decoder = ("ffmpeg", "-nostdin", "-nostats", "-threads", 1)
        output = ("-vf", "showinfo", "-f", "null", "-")
        options = ("-protocol_whitelist", "file,udp,rtp", "-listen_timeout", 100, "-analyzeduration", 1_000_000)
        self.check_player(
            5600,
            (*decoder, *options, "-i", description, *output),
            lambda clip: run_program(*decoder, "-i", clip, *output).stderr,
            r"plane_checksum:\[(.*?)\]",
            "",
        )

    def test_gstreamer(self):
        decoder = ("!", "h264parse", "!", "openh264dec", "!", "checksumsink", "sync=false")
        source = "udpsrc port=5602 caps=application/x-rtp,encoding-name=H264,clock-rate=90000 ! rtpjitterbuffer"
        launcher = ("stdbuf", "-oL", "gst-launch-1.0", "-q")
        self.check_player(
            5602,
            (*launcher, *source.split(), "!", "rtph264depay", *decoder),
            lambda clip: run_program(*launcher, "filesrc", f"location={clip}", "!", "tsdemux", *decoder).stdout,
            r"\b[0-9a-f]{40}\b",
            "?pkt_size=1200",
        )


class KeyframeRequestTest(VideoFleetTest):
    def test_example_sends_an_early_keyframe_after_a_loss(self):
        log_path = self.fleet.directory / "keyframes.log"
        log = self.enterContext(log_path.open("w"))
        self.fleet.start_command("exec", POST, sys.executable, "-c", KEYFRAME_LISTENER, stdout=log)
        source = "videotestsrc is-live=true horizontal-speed=4 ! video/x-raw,width=320,height=180,framerate=10/1"
        example = (SOURCE_DIRECTORY / "examples/adaptive_video.py", POST, POST, "--max-kbit", 500, "--source", source)
        self.fleet.start_command("exec", DRONE, *example, stdout=subprocess.DEVNULL)
        wait_until(log_path.read_text, "no keyframe arrived")

        def has_early_keyframe():
            self.fleet.run_command("cut", "mesh")
            time.sleep(0.4)
            self.fleet.run_command("restore", "mesh")
            time.sleep(1)
            # The encoder's own keyframes are 30 frames apart.
            return any(int(number) % 30 != 0 for number in log_path.read_text().split())

        wait_until(has_early_keyframe, "every keyframe came at its regular time")


if __name__ == "__main__":
    run_tests()
