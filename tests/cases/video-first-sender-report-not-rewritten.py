#!/usr/bin/env python3
"""With `fallback_ports`, a player that waits for a restarting encoder must get its picture in step with the sound.

FFmpeg sends H.264, a small stream, and sound on a port of its own. The encoder stops, a new FFmpeg player starts, and
then the encoder starts again. Its first RTCP sender report precedes its first RTP packet, and so is not rewritten.
--control leaves `fallback_ports` out.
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
    drone.tables = '[[rule]]\nclass = "video"\nports = 5600\n' + ("" if IS_CONTROL else "fallback_ports = 5700\n")
    network.start_emulator()
    network.connect_all(network.nodes, "lte", delay_ms=10)
    network.start_daemons()
    drone.wait_for_contact(post)
    encoder = start_encoder(drone, post.address)
    time.sleep(6)
    encoder.kill()
    time.sleep(2)
    sdp_path = post.directory / "camera.sdp"
    sdp_path.write_text(SDP.format(address=post.address))
    player = start_ffmpeg(post, f"-protocol_whitelist file,udp,rtp -i {sdp_path} -copyts -c copy -f framecrc -")
    time.sleep(1)
    start_encoder(drone, post.address)
    time.sleep(16)
    player.terminate()
    time_bases, times = {}, {0: [], 1: []}
    for line in player.stdout:
        if line.startswith("#tb "):
            time_bases[int(line[4])] = Fraction(line.split()[2])
        elif not line.startswith("#"):
            index, _, presentation_time = map(int, line.split(",")[:3])
            times[index].append(float(presentation_time * time_bases[index]))
    skews_s = [abs(picture_time - sound_time) for picture_time, sound_time in zip(times[0], times[1], strict=False)]
    skew_s = max(skews_s)
    skewed_count = sum(skew > MAX_SKEW_S for skew in skews_s)
    print(f"{skewed_count} of {len(skews_s)} frames are skewed, the last by {skews_s[-1]:.1f} s")
    return [f"picture and sound are {skew_s:.0f} s apart"] if skew_s > MAX_SKEW_S else []


run_case(check_synchronization)
