#!/usr/bin/env python3
"""The status must not show a dead peer as `ok`, with P1 holding, for over two probe intervals of 25 s.

The chain is post-1, crew-1, crew-2, crew-3. crew-3 pings crew-1, is idle for 35 s, and is killed.
With --control it is killed after 3 s.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_certified_record import IS_CONTROL, Fleet

IDLE_TIME_S, DETECTION_TIMEOUT_S = 3 if IS_CONTROL else 35, int(os.environ.get("DETECTION_TIMEOUT_S", 60))


def check_detection():
    with Fleet(["post-1", "crew-1", "crew-2", "crew-3"], disk_mib=64) as fleet:
        post, observer, relay, target = fleet.nodes.values()
        for first, second in ((post, observer), (observer, relay), (relay, target)):
            fleet.set_link("mesh", first, second, delay_ms=5)
        fleet.write_configs()
        fleet.start_daemons()
        target.wait_for_peer(post)
        wait_until(lambda: target.run_cli("ping", observer.name).returncode == 0, 20, "ping")
        time.sleep(IDLE_TIME_S)
        target.kill_daemon()
        kill_time = time.monotonic()
        if wait_until(lambda: observer.get_peer_status(target.name)["contact"] != "connected", DETECTION_TIMEOUT_S):
            print(f"detected after {time.monotonic() - kill_time:.0f} s")
            return []
        state = observer.get_status()["promises"][0]["state"]
        wait_status = observer.run_cli("wait", target.name, "--timeout", 2).returncode
        return [
            f"{DETECTION_TIMEOUT_S} s after its death the peer is connected, P1 is {state}, and "
            f"`kestrel wait` exits with {wait_status}"
        ]


run_test(check_detection)
