#!/usr/bin/env python3
"""Promise: a stream below the reported usable video rate is carried.

Fault: the daemon measures capacity with a train of at least three 1,200-byte padding frames every 1 to 2 s. On a
lossless 200 kbit/s link a train takes 150 ms, the next frame misses its deadline, and the rest of its group is
shed. A 100 kbit/s stream, the minimum of examples/adaptive_video.py, loses about 40% of its frames while status
reports a usable rate of about 119 kbit/s. --control runs the stream on 600 kbit/s, where a train takes 50 ms.
"""

import statistics
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, LTE, Lab, Recorder, RtpStream, build_pair_scenario, iterate_at_rate

STREAM_KBIT, DURATION_S, WARMUP_FRAME_COUNT = 100, 40, 300


def check_frames():
    with Lab(build_pair_scenario(LTE.replace("20000", "600" if IS_CONTROL else "200"))) as lab:
        drone, post = lab.get_pair()
        recorder, stream = Recorder(post.open_socket(5600)), RtpStream(drone.open_socket(), (post.address, 5600))
        usable_rates = []
        for index in iterate_at_rate(30, DURATION_S):
            is_keyframe = index % 30 == 0
            stream.send_frame(STREAM_KBIT * 125 // 31 * (2 if is_keyframe else 1), is_keyframe)
            if index > WARMUP_FRAME_COUNT and index % 30 == 15:
                usable_rates.append(drone.get_status()["peers"][0]["usable_video_rate_kbit"])
        time.sleep(1)
        ratio = statistics.mean(stream.list_decodable_frames(recorder.take_payloads())[WARMUP_FRAME_COUNT:])
        usable_kbit = statistics.median(usable_rates)
        print(
            f"decodable: {ratio:.1%}; usable_kbit={usable_kbit}; sent bytes: "
            f"{drone.get_status()['links'][0]['sent_bytes']}"
        )
        is_violated = ratio < 0.9 and usable_kbit >= STREAM_KBIT
        return [
            f"{STREAM_KBIT} of a usable {usable_kbit} kbit/s: expected 90% decodable frames, got {ratio:.1%}"
        ] * is_violated


run_test(check_frames)
