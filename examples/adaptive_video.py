#!/usr/bin/python3
"""Sends H.264 over RTP at the bit rate that Kestrel's links to a peer can carry, and answers keyframe requests.

docs/recipes.md lists the packages that it requires, and journal/encoder-feedback.md has the measurements.
"""

import argparse
import contextlib
import http.client
import json
import os
import socket
import sys
import time
import urllib.parse
from collections.abc import Iterator

import gi

gi.require_version("Gst", "1.0")
from gi.repository import Gio, GLib, Gst  # noqa: E402

REPORT_INTERVAL_MS = 250
API_TIMEOUT_S = 10
RECONNECT_INTERVAL_S = 0.25
# The bit rate falls at once, and grows by at most this factor for each report, which doubles it in 3.6 s.
MAX_GROWTH_FACTOR = 1.05
TEST_SOURCE = "videotestsrc is-live=true horizontal-speed=4 ! video/x-raw,width=640,height=360,framerate=30/1"
# The rate control buffer bounds a keyframe to 200 ms of the bit rate. A keyframe every 30 frames ends any shedding.
PIPELINE = (
    "{source} ! videoconvert ! video/x-raw,format=I420"
    " ! x264enc name=encoder tune=zerolatency speed-preset=ultrafast key-int-max=30 vbv-buf-capacity=200"
    " threads=1 aud=false"  # Slices and delimiters would add small packets, each of which costs a full parity shard.
    " ! rtph264pay config-interval=-1 mtu=1200 ! session.send_rtp_sink"
    # Kestrel asks for a keyframe after a lost frame, at the port from which the session sends its RTCP reports.
    " rtpsession name=session rtp-profile=avpf rtcp-min-interval=1000000000"
    " session.send_rtp_src ! udpsink name=rtp_sink sync=false"
    " session.send_rtcp_src ! udpsink name=rtcp_sink sync=false async=false close-socket=false"
    " udpsrc name=rtcp_source caps=application/x-rtcp ! session.recv_rtcp_sink"
)


def read_usable_rates(socket_path: str, peer: str) -> Iterator[float]:
    """Yields the usable video rate in kbit/s, until the daemon stops or the peer is removed."""
    target = f"/v1/peers/{urllib.parse.quote(peer, '')}/video-rate?interval_ms={REPORT_INTERVAL_MS}"
    with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(API_TIMEOUT_S)
        connection.sock.connect(socket_path)
        connection.request("GET", target)
        response = connection.getresponse()
        if response.status != 200:
            message = f"the daemon answered {response.status}: {json.load(response)['error']}"
            raise http.client.HTTPException(message) if response.status >= 500 else SystemExit(message)
        for line in response:
            yield json.loads(line)["usable_video_rate_kbit"]


def follow_usable_rates(socket_path: str, peer: str) -> Iterator[float]:
    """Yields the usable video rate in kbit/s, and 0 while the daemon restarts. Only the first request may raise."""
    has_report = False
    while True:
        try:
            for usable_kbit in read_usable_rates(socket_path, peer):
                has_report = True
                yield usable_kbit
        except (OSError, http.client.HTTPException, json.JSONDecodeError):
            if not has_report:
                raise
        yield 0
        time.sleep(RECONNECT_INTERVAL_S)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("peer", help="the receiver's name in kestrel.toml")
    parser.add_argument("host", help="the receiver's overlay address")
    parser.add_argument("--port", type=int, default=5600, help="the receiver's UDP port; RTCP goes to the next one")
    parser.add_argument("--source", default=TEST_SOURCE, help="a GStreamer source of raw video, such as v4l2src")
    parser.add_argument("--min-kbit", type=int, default=100, help="the lowest bit rate")
    parser.add_argument("--max-kbit", type=int, default=4000, help="the highest bit rate")
    default_socket = os.environ.get("KESTREL_SOCKET", "/run/kestrel/kestrel.sock")
    parser.add_argument("--socket", default=default_socket, help="the daemon's control socket")
    arguments = parser.parse_args()
    if not 0 < arguments.min_kbit <= arguments.max_kbit:
        parser.error("--min-kbit must be positive and at most --max-kbit")
    if not 0 < arguments.port < 65535:
        parser.error("--port must be from 1 to 65534")
    return arguments


def create_pipeline(source: str, host: str, port: int) -> Gst.Pipeline:
    Gst.init(None)
    pipeline = Gst.parse_launch(PIPELINE.format(source=source))
    address = Gio.Resolver.get_default().lookup_by_name(host)[0]
    for name, sink_port in (("rtp_sink", port), ("rtcp_sink", port + 1)):
        pipeline.get_by_name(name).set_property("host", address.to_string())
        pipeline.get_by_name(name).set_property("port", sink_port)
    rtcp_socket = Gio.Socket.new(address.get_family(), Gio.SocketType.DATAGRAM, Gio.SocketProtocol.UDP)
    rtcp_socket.bind(Gio.InetSocketAddress.new(Gio.InetAddress.new_any(address.get_family()), 0), False)
    pipeline.get_by_name("rtcp_sink").set_property("socket", rtcp_socket)
    pipeline.get_by_name("rtcp_source").set_property("socket", rtcp_socket)
    return pipeline


def send_video(arguments: argparse.Namespace) -> None:
    pipeline = create_pipeline(arguments.source, arguments.host, arguments.port)
    bit_rate_kbit = float(arguments.max_kbit)
    try:
        for usable_kbit in follow_usable_rates(arguments.socket, arguments.peer):
            # At 0 no path is usable, as during a failover, and the daemon sheds the stream whatever its rate.
            if usable_kbit > 0:
                bit_rate_kbit = min(usable_kbit, bit_rate_kbit * MAX_GROWTH_FACTOR, arguments.max_kbit)
                bit_rate_kbit = max(bit_rate_kbit, arguments.min_kbit)
            pipeline.get_by_name("encoder").set_property("bitrate", round(bit_rate_kbit))
            pipeline.set_state(Gst.State.PLAYING)  # The first frame is encoded after the first report.
            print(f"usable {usable_kbit:.0f} kbit/s, encoder {bit_rate_kbit:.0f} kbit/s", flush=True)
            if message := pipeline.get_bus().pop_filtered(Gst.MessageType.ERROR | Gst.MessageType.EOS):
                if message.type == Gst.MessageType.ERROR:
                    raise message.parse_error().gerror
                return
    finally:
        pipeline.set_state(Gst.State.NULL)


def main() -> None:
    arguments = parse_arguments()
    try:
        send_video(arguments)
    except GLib.Error as error:
        sys.exit(f"GStreamer failed: {error.message}")
    except (OSError, http.client.HTTPException) as error:
        sys.exit(f"cannot read the usable rate from {arguments.socket}: {error}")
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
