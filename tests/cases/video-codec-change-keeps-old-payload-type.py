#!/usr/bin/env python3
"""With `fallback_ports`, a camera that restarts with another codec must be playable with its new SDP file.

FFmpeg sends H.264 as payload type 96 on a link that never needs the small stream. The operator changes the camera to
H.265 as payload type 98, and starts a new player with the SDP file that the camera wrote. --restart also restarts the
camera's daemon before the player starts. --control starts with H.265 as payload type 98.
"""

import subprocess
import sys
import time

from lib_certified_network import IS_CONTROL, drain_socket, run_case

H264 = ("-c:v", "libx264", "-x264-params", "repeat-headers=1", "-payload_type", "96")
H265 = ("-c:v", "libx265", "-x265-params", "repeat-headers=1:log-level=none:pools=1", "-payload_type", "98")
FRAME_COUNT = 25


def start_ffmpeg(node, *arguments):
    with node.enter_namespace():
        command = ["ffmpeg", "-nostdin", "-v", "fatal", *map(str, arguments)]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    node.network.stack.callback(process.wait)
    node.network.stack.callback(process.kill)
    return process


def start_encoder(drone, post, port, size, codec_options):
    source = ("-re", "-f", "lavfi", "-i", f"testsrc=size={size}:rate=25", "-pix_fmt", "yuv420p")
    options = ("-threads", 1, "-preset", "ultrafast", "-tune", "zerolatency", "-g", 25, *codec_options)
    output = ("-sdp_file", drone.directory / f"{port}.sdp", "-f", "rtp", f"rtp://{post.address}:{port}?pkt_size=1100")
    return start_ffmpeg(drone, *source, *options, *output)


def check_codec_change(network):
    post, drone = network.add_node("post-1", "post", ("lte",)), network.add_node("drone-1", "drone", ("lte",))
    drone.tables = '[[rule]]\nclass = "video"\nports = 5600\nfallback_ports = 5700\n'
    network.start_emulator()
    network.connect_all(network.nodes, "lte", delay_ms=10)
    network.start_daemons()
    drone.wait_for_contact(post)
    encoders = []
    for codec_options in (H265 if IS_CONTROL else H264, H265):
        for encoder in encoders:
            encoder.kill()
        time.sleep(2)
        streams = ((5600, "320x240"), (5700, "96x64"))
        encoders = [start_encoder(drone, post, port, size, codec_options) for port, size in streams]
        time.sleep(6)
    if "--restart" in sys.argv:
        drone.stop_daemon()
        drone.start_daemon()
    with post.open_socket(5600) as receiver:
        time.sleep(3)
        payload_types = {payload[1] & 0x7F for payload in drain_socket(receiver)}
    if not payload_types:
        raise RuntimeError("no packet reached the viewer")
    source = ("-protocol_whitelist", "file,udp,rtp", "-analyzeduration", 1_000_000, "-i", drone.directory / "5600.sdp")
    player = start_ffmpeg(post, *source, "-frames:v", FRAME_COUNT, "-f", "framecrc", "-")
    try:
        player.wait(10)
    except subprocess.TimeoutExpired:
        player.kill()
    frame_count = sum(not line.startswith("#") for line in player.stdout)
    description = f"the player decoded {frame_count} of {FRAME_COUNT} frames, and got payload types {payload_types}"
    print(description)
    return [description] if frame_count < FRAME_COUNT else []


run_case(check_codec_change)
