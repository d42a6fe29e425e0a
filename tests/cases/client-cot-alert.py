#!/usr/bin/env python3
"""A CoT emergency alert must cross a lossless 64 kbit/s radio when it follows a burst of position reports.

Every 5 s, 30 supersedable reports of 720 bytes (35 kbit/s on average) precede one 480-byte alert by 20 ms.
The alert needs 60 ms of airtime.

Requires root. BIN_DIRECTORY names the directory of kestreld, kestrel and kestrel-lab.
Exit status: 0 if the bound holds, 1 if it does not, 2 for a setup error.
"""

from lib_clients import build_pair_scenario, replay_datagrams, run_test

SCENARIO = build_pair_scenario('{ name = "link", type = "serial", hub = "post-1", rate_kbit = 64, delay_ms = 10 }')


def build_event(uid, event_type, detail, size):
    """Returns a Cursor on Target event whose remarks are padded so that it has `size` bytes."""
    prefix = f'<event version="2.0" uid="{uid}" type="{event_type}"><point lat="0" lon="0"/><detail>{detail}<remarks>'
    suffix = "</remarks></detail></event>"
    return (prefix.ljust(size - len(suffix), "x") + suffix).encode()


def main():
    round_count = 4
    schedule = []
    for round_index in range(round_count):
        offset_s = 5 * round_index
        schedule += [(offset_s, build_event(f"track-{index}", "a-n-A", "", 720)) for index in range(30)]
        schedule.append((offset_s + 0.02, build_event(f"alert-{round_index}", "b-a-o-tbl", "<emergency/>", 480)))
    arrivals = replay_datagrams(SCENARIO, schedule, port=6969, drain_s=4)
    alert_count = sum(b"<emergency" in payload for _, payload in arrivals)
    print(f"alerts received: expected {round_count}, got {alert_count}")
    return ["alerts are missing"] if alert_count != round_count else []


run_test(main)
