#!/usr/bin/env python3
"""With `fallback_ports`, a player that starts after the encoder's restart must get its picture in step with the sound.

FFmpeg sends H.264, a small stream, and sound on a port of its own, over a link that never needs the small stream. The
encoder restarts once, and then a new FFmpeg player starts. It aligns picture and sound by the RTCP sender reports.
--control leaves the restart out.
"""

import subprocess
import time
from fractions import Fraction

from lib_certified_network import IS_CONTROL, run_case

MAX_SKEW_S = 2
SDP = """v=0
c=IN IP4 {address}
m=video 5600 RTP/AVP 96
a=rtpmap:96 H264/90000
a=fmtp:96 packetization-mode=1
m=audio 5610 RTP/AVP 0
"""


def start_ffmpeg(node, arguments):
    with node.enter_namespace():
        process = subprocess.Popen(f"ffmpeg -nostdin -v fatal {arguments}".split(), stdout=subprocess.PIPE, text=True)
    node.network.stack.callback(process.wait)
    node.network.stack.callback(process.kill)
    return process


def start_encoder(drone, address):
    arguments = "-re -f lavfi -i testsrc=rate=25 -re -f lavfi -i sine=sample_rate=8000:samples_per_frame=320"
    for port, size in ((5600, "320x240"), (5700, "96x64")):
        arguments += f" -map 0 -s {size} -pix_fmt yuv420p -c:v libx264 -threads 1 -preset ultrafast -tune zerolatency"
        arguments += f" -g 25 -x264-params repeat-headers=1 -f rtp rtp://{address}:{port}?pkt_size=1100"
    return start_ffmpeg(drone, f"{arguments} -map 1 -c:a pcm_mulaw -f rtp rtp://{address}:5610")


def check_synchronization(network):
    post, drone = network.add_node("post-1", "post", ("lte",)), network.add_node("drone-1", "drone", ("lte",))
    drone.tables = '[[rule]]\nclass = "video"\nports = 5600\nfallback_ports = 5700\n'
    network.start_emulator()
    network.connect_all(network.nodes, "lte", delay_ms=10)
    network.start_daemons()
    drone.wait_for_contact(post)
    encoder = start_encoder(drone, post.address)
    time.sleep(6)
    if not IS_CONTROL:
        encoder.kill()
        time.sleep(2)
        start_encoder(drone, post.address)
        time.sleep(2)
    sdp_path = post.directory / "camera.sdp"
    sdp_path.write_text(SDP.format(address=post.address))
    player = start_ffmpeg(post, f"-protocol_whitelist file,udp,rtp -i {sdp_path} -copyts -c copy -f framecrc -")
    time.sleep(16)
    player.terminate()
    time_bases, last_times, packet_counts = {}, {}, {0: 0, 1: 0}
    for line in player.stdout:
        if line.startswith("#tb "):
            time_bases[int(line[4])] = Fraction(line.split()[2])
        elif not line.startswith("#"):
            index, _, presentation_time = map(int, line.split(",")[:3])
            last_times[index] = float(presentation_time * time_bases[index])
            packet_counts[index] += 1
    print(f"packets by stream: {packet_counts}, last presentation times in seconds: {last_times}")
    skew_s = abs(last_times[0] - last_times[1])
    return [f"picture and sound are {skew_s:.0f} s apart"] if skew_s > MAX_SKEW_S else []


run_case(check_synchronization)
