#!/usr/bin/env python3
"""Promise: a confirmed message arrives within its lifetime, and does not expire before the end of it.

Default settings. Two messages of 4 MiB and 1 MB are confirmed during an outage. A 64 kbit/s link returns first, and
the 50 Mbit/s mesh 30 s later. The sender skips the first message with over 9 minutes of lifetime left.
--control returns both links together.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, MIB, get_message_count, post_confirmed, start_star

MESSAGE_SIZES = (4 * MIB, 1_000_000)
MESH_DELAY_S = 0 if IS_CONTROL else 30


def test_early_expiry():
    media = ("mesh", "radio")
    with start_star(media=media, link_settings={"radio": {"rate_kbit": 64}}) as (fleet, [sender], receiver):
        for medium in media:
            fleet.set_link(medium, sender, receiver, is_cut=True)
        time.sleep(4)
        start_time = time.monotonic()
        ids = [post_confirmed(sender, receiver, "logs", os.urandom(size)) for size in MESSAGE_SIZES]
        fleet.set_link("radio", sender, receiver, is_cut=False)
        if wait_until(lambda: get_message_count(sender, "expired"), MESH_DELAY_S):
            print(f"a message is expired {time.monotonic() - start_time:.1f} s after its post; lifetime_s is 600")
        time.sleep(max(0, start_time + MESH_DELAY_S - time.monotonic()))
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        wait_until(lambda: get_message_count(sender, "stored") == 0, 60, "delivery or expiry")
        received_ids = [message[0] for message in receiver.drain_inbox(sender, "logs")]
        age_s = time.monotonic() - start_time
        print(f"{len(received_ids)} of {len(ids)} messages arrived after {age_s:.0f} s")
        return [
            f"{message_id} did not arrive, and is {sender.get_message_state(receiver, 'logs', message_id)}"
            for message_id in ids
            if message_id not in received_ids
        ]


run_test(test_early_expiry)
