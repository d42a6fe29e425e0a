#!/usr/bin/env python3
"""Promise: an RTP program uses the tunnel unchanged, and its stream resumes after a daemon restart.

Fault: kestrel0 and its routes vanish with the daemon. On a node without a default route, ffmpeg's next send fails with
ENETUNREACH and ffmpeg exits, so the video never resumes. The cause is that of C1, seen at the sender.
--control stops the daemon with SIGSTOP for the same 0.5 s instead of restarting it.
"""

import subprocess
import time

from lib.harness import run_test, wait_until
from lib_clients import IS_CONTROL, MESH, Lab, Recorder, build_pair_scenario


def check_stream():
    with Lab(build_pair_scenario(MESH)) as lab:
        drone, post = lab.get_pair()
        recorder = Recorder(post.open_socket(5600))
        encoder = drone.start_process(
            *"ffmpeg -v error -re -f lavfi -i testsrc2=s=320x180:r=30 -c:v libx264 -preset ultrafast -tune zerolatency "
            f"-g 30 -b:v 300k -f rtp rtp://{post.address}:5600?pkt_size=1200".split(),
            stdout=subprocess.DEVNULL,
        )
        wait_until(lambda: len(recorder.arrivals) > 100, 20, "video before the restart")
        if IS_CONTROL:
            lab.run_lab("pause", drone.name)
            time.sleep(0.5)
            lab.run_lab("resume", drone.name)
        else:
            drone.restart_daemon()
        time.sleep(5)
        recorder.take_payloads()
        time.sleep(3)
        print(f"packets in 3 s: {len(recorder.arrivals)}; exit status of ffmpeg: {encoder.poll()}")
        return ["expected video 5 s after the restart, got no packet"] * (not recorder.arrivals)


run_test(check_stream)
