"""Unmodified programs work through the tunnel at 10% loss."""

import collections
import contextlib
import json
import random
import sys
import unittest
from pathlib import Path

from lab_driver import Fleet, run_tests
from media import FFMPEG, GOP_FRAME_COUNT, H264_ENCODER, transfer_stream

# The kernel's own packets, such as router solicitations.
MAX_HOST_PACKET_COUNT = 5
# The first keyframe of RTP on an unlisted port with its IP fragments, and the session's RTCP and RTSP, of over 200.
MAX_RTP_START_PACKET_COUNT = 100


class TunnelTest(unittest.TestCase):
    def setUp(self):
        self.fleet = self.enterContext(Fleet())
        self.fleet.wait_for_tunnel()


class PingTest(TunnelTest):
    def test_replies_are_intact_and_unique(self):
        for host, address in (("post-1", "10.99."), ("post-1.ipv6", "fd99:")):
            for size in ("-s56", "-s3000"):  # The second size is fragmented.
                with self.subTest(host=host, size=size):
                    output = self.fleet.ping_post(size, host=host).stdout
                    self.assertIn(f"bytes from {host} ({address}", output)
                    self.assertNotRegex(output, "DUP!|wrong data")


class TcpProgramTest(TunnelTest):
    def test_iperf3_transfers_in_both_directions(self):
        for port, options in ((5201, ()), (5202, ("--reverse",))):
            self.fleet.start_server("post-1", port, "iperf3", "--server", "--one-off", "--port", port)
            client = ("iperf3", "--client", "post-1", "--port", port, "--bytes", "2M", "--json", *options)
            report = json.loads(self.fleet.run_command("exec", "drone-1", *client).stdout)
            self.assertGreater(report["end"]["sum_received"]["bytes"], 0)

    def test_curl_downloads_identical_file(self):
        content = random.Random(1).randbytes(2_000_000)
        directory = self.fleet.directory
        (directory / "source").write_bytes(content)
        self.fleet.start_server("post-1", 8000, sys.executable, "-m", "http.server", "--directory", directory, 8000)
        command = ("curl", "--fail", "--noproxy", "*", "--output", directory / "copy", "http://post-1:8000/source")
        self.fleet.run_command("exec", "drone-1", *command)
        self.assertTrue((directory / "copy").read_bytes() == content)


class VideoTest(TunnelTest):
    def test_h264_rtp_stream_decodes(self):
        counts = transfer_stream(self.fleet, "h264-rtp", duration_s=8, video_kbit=500, drain_timeout_s=1)
        self.assertGreaterEqual(counts.identical, GOP_FRAME_COUNT, counts)


class DefaultVideoTest(TunnelTest):
    """With their default settings, each tool's stream has one class once its content has shown it, and arrives."""

    def count_offered_packets(self):
        classes = self.fleet.get_status("drone-1")["classes"]
        return collections.Counter({name: counters["offered_packets"] for name, counters in classes.items()})

    @contextlib.contextmanager
    def expect_class(self, class_name, max_other_count=MAX_HOST_PACKET_COUNT):
        initial_counts = self.count_offered_packets()
        yield
        counts = self.count_offered_packets() - initial_counts
        self.assertGreater(counts.pop(class_name, 0), GOP_FRAME_COUNT, counts)
        self.assertLessEqual(counts.total(), max_other_count, counts)

    def count_decoded_frames(self, *input_options):
        output_options = ("-frames:v", 2 * GOP_FRAME_COUNT, "-f", "framemd5", "-")
        output = self.fleet.run_command("exec", "post-1", *FFMPEG, *input_options, *output_options).stdout
        return sum(not line.startswith("#") for line in output.splitlines())

    def test_unaligned_transport_stream(self):
        with self.expect_class("video"):
            counts = transfer_stream(self.fleet, "default-ts", duration_s=5, video_kbit=1000, drain_timeout_s=1)
        self.assertGreaterEqual(counts.identical, GOP_FRAME_COUNT, counts)

    def test_transport_stream_on_another_port(self):
        with self.expect_class("video"):
            counts = transfer_stream(self.fleet, "other-ts", duration_s=5, video_kbit=1000, drain_timeout_s=1)
        self.assertGreaterEqual(counts.identical, GOP_FRAME_COUNT, counts)

    def test_rtp_on_another_port(self):
        with self.expect_class("video", MAX_RTP_START_PACKET_COUNT):
            counts = transfer_stream(self.fleet, "default-rtp", duration_s=5, video_kbit=1000, drain_timeout_s=1)
        self.assertGreaterEqual(counts.identical, GOP_FRAME_COUNT, counts)

    def test_rtsp_camera(self):
        self.fleet.start_server("drone-1", 7447, sys.executable, Path(__file__).with_name("rtsp_camera.py"), 7447)
        for transport, expectation in (("tcp", ("default",)), ("udp", ("video", MAX_RTP_START_PACKET_COUNT))):
            with self.subTest(transport=transport), self.expect_class(*expectation):
                frame_count = self.count_decoded_frames(
                    "-rtsp_transport", transport, "-i", "rtsp://drone-1:7447/camera"
                )
                self.assertEqual(frame_count, 2 * GOP_FRAME_COUNT)

    def test_srt(self):
        source = ("-re", *H264_ENCODER.replace("1280x720", "640x360").split(), "-b:v", "1000k", "-f", "mpegts")
        self.fleet.start_server("drone-1", 9000, *FFMPEG, *source, "srt://0.0.0.0:9000?mode=listener")
        with self.expect_class("default"):
            self.assertEqual(self.count_decoded_frames("-i", "srt://drone-1:9000"), 2 * GOP_FRAME_COUNT)


if __name__ == "__main__":
    run_tests()
