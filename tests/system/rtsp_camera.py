"""Serves a test pattern as a camera does, at rtsp://HOST:PORT/camera. The only argument is PORT."""

import sys

import gi

gi.require_version("Gst", "1.0")
gi.require_version("GstRtspServer", "1.0")
from gi.repository import GLib, Gst, GstRtspServer  # noqa: E402

PIPELINE = (
    "videotestsrc is-live=true horizontal-speed=4 ! video/x-raw,format=I420,width=640,height=360,framerate=30/1"
    " ! x264enc tune=zerolatency speed-preset=ultrafast bitrate=1000 key-int-max=30 vbv-buf-capacity=200 threads=1"
    " ! rtph264pay name=pay0 config-interval=-1"
)

Gst.init()
server = GstRtspServer.RTSPServer(service=sys.argv[1])
factory = GstRtspServer.RTSPMediaFactory()
factory.set_launch(PIPELINE)
server.get_mount_points().add_factory("/camera", factory)
server.attach()
GLib.MainLoop().run()
