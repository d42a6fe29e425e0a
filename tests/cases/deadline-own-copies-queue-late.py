#!/usr/bin/env python3
"""Commands and voice are delivered late behind the sender's own copies (own queues are not link delay).

One pair has one 12 ms link with 10% loss. One node sends 50 Hz commands (23 bytes) and 50 Hz voice (60 bytes). The
link's rate falls from 20 Mbit/s to 200 kbit/s, which is twice what one copy of each packet needs. --control keeps
20 Mbit/s. The environment may override RATE_KBIT, INITIAL_RATE_KBIT, LOSS and VOICE_COUNT. With GROUP=1 the voice
is multicast.
"""

import os
import sys
import tempfile
import time

from lib.datagrams import DatagramRecorder, Flow, load_datagrams
from lib.harness import DEADLINES_MS, Fleet, run_test

RATE_KBIT, INITIAL_RATE_KBIT, LOSS, VOICE_COUNT = (
    float(os.environ.get(name, value))
    for name, value in (("RATE_KBIT", 200), ("INITIAL_RATE_KBIT", 20000), ("LOSS", 0.1), ("VOICE_COUNT", 1))
)
GROUP_ADDRESS = "239.192.41.1" if os.environ.get("GROUP") == "1" else None


def check_ages():
    with Fleet(["sender", "receiver"]) as fleet, tempfile.TemporaryDirectory() as output:
        sender, receiver = fleet.nodes.values()
        fleet.add_peering(sender, receiver)
        fleet.set_link("mesh", sender, receiver, delay_ms=12, jitter_ms=3, loss=LOSS, rate_kbit=INITIAL_RATE_KBIT)
        sender.groups = receiver.groups = [GROUP_ADDRESS] if GROUP_ADDRESS else []
        fleet.start_daemons()
        time.sleep(4)
        flows = [Flow("command", sender, [receiver])] + [
            Flow("voice", sender, [receiver], 50, 60, GROUP_ADDRESS)
        ] * int(VOICE_COUNT)
        with DatagramRecorder(flows, output):
            time.sleep(5)
            if "--control" not in sys.argv:
                fleet.set_link("mesh", sender, receiver, rate_kbit=RATE_KBIT)
            time.sleep(25)
        send_times, receptions = load_datagrams(output)
    violations, start_time = [], min(send_times.values())
    for traffic_class in sorted({flow.traffic_class for flow in flows}):
        ages = [
            (send_times[index, sequence] - start_time, (time_s - send_times[index, sequence]) * 1000)
            for index, sequence, time_s, _, _ in receptions
            if flows[index].traffic_class == traffic_class
        ]
        late_times = [send_time for send_time, age in ages if age > DEADLINES_MS[traffic_class]]
        sent_count = sum(flows[index].traffic_class == traffic_class for index, _ in send_times)
        print(
            f"{traffic_class}: {len(ages)} of {sent_count} delivered, {len(late_times)} late (sent from "
            f"{min(late_times, default=0):.0f} to {max(late_times, default=0):.0f} "
            f"s), max age {max(age for _, age in ages):.0f} ms"
        )
        violations += [f"{len(late_times)} {traffic_class} packets were late"] * bool(late_times)
    return violations


run_test(check_ages)
