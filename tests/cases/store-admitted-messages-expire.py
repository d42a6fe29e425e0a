#!/usr/bin/env python3
"""Promise: on a constant, lossless link a confirmed message arrives in its lifetime; what cannot is refused with 429.

Fault: admission compares the backlog with the whole link rate, but streams share the link equally. One stream posts as
fast as 429 allows, and four others each keep two messages in their outbox. The first stream gets a fifth of the link,
so its confirmed messages expire. No fault is injected. With --control all messages use one stream.
"""

import os
import threading
import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, get_bulk_status, get_message_count, post_confirmed, start_star

LIFETIME_S = 30
LOAD_DURATION_S = 45
MESSAGE_BYTES = 50_000
OTHER_STREAM_COUNT = 4


def test_admitted_messages():
    with start_star(sender_options={"lifetime_s": LIFETIME_S}, link_settings={"mesh": {"rate_kbit": 2000}}) as (
        fleet,
        [sender],
        receiver,
    ):
        payload = os.urandom(MESSAGE_BYTES)
        # The daemon measures the rate on this backlog, so that every later post passes admission.
        for _ in range(40):
            post_confirmed(sender, receiver, "logs", payload)
        wait_until(lambda: get_message_count(sender, "stored") <= 15, 20, "rate measurement")
        stop_event = threading.Event()

        def post_backlog():
            while not stop_event.is_set():
                if sender.post_message(receiver, "logs", payload)[0] != 201:
                    stop_event.wait(1)  # Retry-After

        def post_one_at_a_time(stream):
            while not stop_event.is_set():
                status, message_id = sender.post_message(receiver, stream, payload)
                if status != 201:
                    stop_event.wait(1)
                while (
                    status == 201
                    and sender.get_message_state(receiver, stream, message_id)["state"] == "stored"
                    and not stop_event.wait(0.05)
                ):
                    pass

        streams = ["logs" if IS_CONTROL else f"sensor-{index}" for index in range(OTHER_STREAM_COUNT)] * 2
        threads = [threading.Thread(target=post_backlog)]
        threads += [threading.Thread(target=post_one_at_a_time, args=(stream,)) for stream in streams]
        for thread in threads:
            thread.start()
        time.sleep(LOAD_DURATION_S)
        stop_event.set()
        for thread in threads:
            thread.join()
        wait_until(lambda: get_message_count(sender, "stored") == 0, LIFETIME_S + 5, "delivery or expiry")
        time.sleep(2)
        counters = get_bulk_status(sender)["counters"]
        for entry in sender.request_json("GET", "/v1/bulk/streams")[1]["streams"]:
            print(entry["stream"], {state: usage["count"] for state, usage in entry["usage"].items()})
        assert counters["backlog_refusals"] > 0, "no post got status 429"
        expired_count = get_message_count(sender, "expired")
        return [f"{expired_count} of {counters['posted']['count']} confirmed messages expired"] if expired_count else []


run_test(test_admitted_messages)
