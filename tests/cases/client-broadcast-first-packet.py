#!/usr/bin/env python3
"""Promise: broadcast repeats repair losses, and only a packet that was delivered is taken for a duplicate.

Fault: a member starts a new group stream at the first sequence number that it hears, and discards the repeats of
earlier packets as duplicates, uncounted. A stream is new for each source port and after 20 s of silence, which is the
normal case for chat and alerts. At 20% loss, about 20% of 2,000-byte chat messages (two IP fragments) are lost although
each fragment is broadcast 5 or 6 times. --control sends all messages from one socket.
"""

import time

from lib.harness import run_test
from lib_clients import BROADCAST_MESH, IS_CONTROL, Lab, Recorder, build_event, build_pair_scenario, iterate_at_rate

MESSAGE_COUNT, MAX_LOST_COUNT = 120, 4


def check_first_packets():
    with Lab(build_pair_scenario(BROADCAST_MESH.replace("true", "true, loss = 0.2"))) as lab:
        drone, post = lab.get_pair(groups=["224.10.10.1"])
        recorder, sender = Recorder(post.open_socket(17012, "224.10.10.1")), drone.open_socket()
        # These positions let the sender measure the loss, which sets the number of repeats.
        for index in iterate_at_rate(10, 8):
            sender.sendto(build_event("drone-1", index, 300), ("224.10.10.1", 17012))
        time.sleep(1)
        recorder.take_payloads()
        for index in iterate_at_rate(5, MESSAGE_COUNT / 5):
            if not IS_CONTROL:
                sender = drone.open_socket()
            sender.sendto(build_event(f"chat-{index}", index, 2000, "b-t-f", "<__chat/>"), ("224.10.10.1", 17012))
        time.sleep(1.5)
        lost_count = MESSAGE_COUNT - len(recorder.take_payloads())
        print(
            f"lost {lost_count} of {MESSAGE_COUNT}; sender: {drone.get_class_counters('position')}; "
            f"receiver: {post.get_class_counters('position')}"
        )
        return [f"expected at most {MAX_LOST_COUNT} lost messages, got {lost_count}"] * (lost_count > MAX_LOST_COUNT)


run_test(check_first_packets)
