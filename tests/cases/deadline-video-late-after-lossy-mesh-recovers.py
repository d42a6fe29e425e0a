#!/usr/bin/env python3
"""Promise: once a fast link has been alive for 1 s, no packet is delivered older than its deadline.

Beside a lossless satellite, the mesh alternates between 90% loss and RECOVERED_LOSS. After a recovery, video
still arrives with the satellite's delay more than 1 s later. --control cuts the mesh in place of the 90% loss.
"""

import os
import time

from lib.harness import DEADLINES_MS, run_test
from lib_realtime import IS_CONTROL, MESH, SATELLITE, Flow, Network, stop_flows

RECOVERED_LOSS = float(os.environ.get("RECOVERED_LOSS", 0.45))
CYCLE_COUNT = int(os.environ.get("CYCLE_COUNT", 8))
RECOVERED_DURATION_S = 3
# The mesh's delay and the emulator's latency are added to the promised 1 s.
GRACE_PERIOD_S = 1.05


def check_deadlines():
    with Network({"mesh": MESH, "sat": SATELLITE}) as network:
        post, drone = network.nodes
        network.start_daemons()
        flows = [Flow("video", post, drone, 100, 1000)]
        time.sleep(4)
        recovery_times = []
        for _ in range(CYCLE_COUNT):
            network.set_link("mesh", loss=1 if IS_CONTROL else 0.9)
            time.sleep(7)
            network.set_link("mesh", loss=RECOVERED_LOSS)
            recovery_times.append(time.time())
            time.sleep(RECOVERED_DURATION_S)
        stop_flows(flows)
    violations = []
    for flow in flows:
        deadline_ms, last_late_times_s = DEADLINES_MS[flow.traffic_class], []
        for cycle_index, recovery_time in enumerate(recovery_times):
            late = [
                (receive_time - recovery_time, flow.ages_ms[sequence])
                for sequence, receive_time in flow.receptions
                if 0 < receive_time - recovery_time < RECOVERED_DURATION_S and flow.ages_ms[sequence] > deadline_ms + 20
            ]
            last_late_times_s.append(round(max(late, default=(0, 0))[0], 2))
            if ages_ms := [age_ms for elapsed_s, age_ms in late if elapsed_s > GRACE_PERIOD_S]:
                violations.append(
                    f"cycle {cycle_index}: {len(ages_ms)} {flow.traffic_class} packets of up to {max(ages_ms):.0f} ms "
                    f"were delivered up to {last_late_times_s[-1]} s after the mesh recovered"
                )
        print(flow.traffic_class, "last late delivery after each recovery, in s:", last_late_times_s)
    return violations


run_test(check_deadlines)
