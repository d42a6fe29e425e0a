#!/usr/bin/env python3
"""docs/classification.md, TAK: alerts and chat are "resent until max_deadline_ms".

One socket sends a chat message and three tracks each second, over the radio and the satellite at 10% loss. At least 59
of 60 chat messages must arrive. --control leaves the tracks out.
"""

import time

from lib.harness import run_test
from lib_clients import (
    IS_CONTROL,
    RADIO,
    SATELLITE,
    TAK_PORT,
    Lab,
    Recorder,
    build_event,
    build_pair_scenario,
    iterate_at_rate,
    parse_event,
)


def check_chat():
    with Lab(build_pair_scenario(*[medium.replace(" }", ", loss = 0.1 }") for medium in (RADIO, SATELLITE)])) as lab:
        drone, post = lab.get_pair(settle_s=6)
        recorder, client = Recorder(post.open_socket(TAK_PORT)), drone.open_socket()
        for tick in iterate_at_rate(4, 60):
            if tick % 4 == 0:
                client.sendto(build_event("chat", tick, 700, "b-t-f"), (post.address, TAK_PORT))
            elif not IS_CONTROL:
                client.sendto(build_event(f"track-{tick % 4}", tick, 300), (post.address, TAK_PORT))
        time.sleep(3)
        chat_count = sum(parse_event(payload)[0] == "chat" for payload in recorder.take_payloads())
        print(
            f"{chat_count} of 60 chat messages; position counters at the sender: {drone.get_class_counters('position')}"
        )
        return [f"expected at least 59 chat messages, got {chat_count}"] * (chat_count < 59)


run_test(check_chat)
