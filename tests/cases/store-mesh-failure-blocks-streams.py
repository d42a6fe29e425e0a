#!/usr/bin/env python3
"""Promise: streams are independent, and share a peer's links equally by bytes.

Fault: the mesh fails during an upload, and only a 64 kbit/s radio remains. The megabytes of the upload that are already
in the single ordered channel precede a 100-byte message of another stream. With --control the mesh fails before the
upload starts, so the upload fills only the radio.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, MIB, get_message_count, start_star

TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 45))


def test_short_message_after_mesh_failure():
    link_settings = {"mesh": {"rate_kbit": 50000}, "radio": {"rate_kbit": 64}}
    with start_star(media=("mesh", "radio"), link_settings=link_settings) as (fleet, [sender], receiver):
        time.sleep(2)
        if IS_CONTROL:
            fleet.set_link("mesh", sender, receiver, is_cut=True)
            time.sleep(2)
        for _ in range(1 if IS_CONTROL else 40):
            sender.post_message(receiver, "upload", os.urandom(MIB))
        if not IS_CONTROL:
            wait_until(lambda: get_message_count(receiver, "inbox") >= 20, 40, "20 messages on the mesh")
            fleet.set_link("mesh", sender, receiver, is_cut=True)
        time.sleep(2)
        status, message_id = sender.post_message(receiver, "orders", bytes(100))
        assert status == 201, status
        start_time = time.monotonic()
        status = receiver.send_request(
            "GET", f"/v1/inbox/sender/orders?timeout_ms={TIMEOUT_S * 1000}", timeout_s=TIMEOUT_S + 5
        )[0]
        print(f"status {status} after {time.monotonic() - start_time:.1f} s")
        assert sender.request_json("GET", "/v1/peers/receiver")[1]["connected"], "the radio is not connected"
        return [] if status == 200 else [f"100 bytes on another stream did not arrive in {TIMEOUT_S} s at 64 kbit/s"]


run_test(test_short_message_after_mesh_failure)
