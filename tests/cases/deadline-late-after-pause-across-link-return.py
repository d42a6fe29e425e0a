#!/usr/bin/env python3
"""Once a fast link has been alive for 1 s, no command may be delivered older than 80 ms.

Only the satellite works when the sender is paused. The mesh returns during the pause, 2 s before the sender resumes.
--receiver pauses the receiver instead. --control restores the mesh 2 s before the pause.
"""

import signal
import sys
import tempfile
import time

from lib.datagrams import DatagramRecorder, Flow, load_datagrams
from lib.harness import Fleet, run_test

DEADLINE_MS, CYCLE_COUNT = 80, 3
IS_CONTROL = "--control" in sys.argv


def check_ages():
    with Fleet(["sender", "receiver"], ("mesh", "sat")) as fleet, tempfile.TemporaryDirectory() as output_directory:
        sender, receiver = fleet.nodes.values()
        paused_node = receiver if "--receiver" in sys.argv else sender
        fleet.add_peering(sender, receiver)
        fleet.set_link("mesh", sender, receiver, delay_ms=40)
        fleet.set_link("sat", sender, receiver, delay_ms=300, rate_kbit=2000)
        fleet.start_daemons()
        sender.wait_for_peer(receiver)
        resume_times = []
        with DatagramRecorder([Flow("command", sender, [receiver])], output_directory):
            time.sleep(3)
            for _ in range(CYCLE_COUNT):
                fleet.set_link("mesh", sender, receiver, is_cut=True)
                time.sleep(4)
                if IS_CONTROL:
                    fleet.set_link("mesh", sender, receiver, is_cut=False)
                    time.sleep(2)
                paused_node.process.send_signal(signal.SIGSTOP)
                time.sleep(1)
                fleet.set_link("mesh", sender, receiver, is_cut=False)
                time.sleep(2)
                resume_times.append(time.monotonic())
                paused_node.process.send_signal(signal.SIGCONT)
                time.sleep(2.5)
        send_times, receptions = load_datagrams(output_directory)
    violations = []
    for resume_time in resume_times:
        ages_ms = [
            (receive_time - send_times[flow, sequence]) * 1000
            for flow, sequence, receive_time, _, _ in receptions
            if resume_time < receive_time < resume_time + 2.4
        ]
        assert ages_ms, "no command arrived after the pause"
        if late_count := sum(age_ms > DEADLINE_MS for age_ms in ages_ms):
            violations.append(f"{late_count} commands were late after the pause, at up to {max(ages_ms):.0f} ms")
    return violations


run_test(check_ages)
