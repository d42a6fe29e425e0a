#!/usr/bin/env python3
"""Promise: while a link works, a backlog that it cannot carry within the lifetime is refused with 429.

Eight clients post 1.5 MiB each at once to a peer that only a 64 kbit/s link reaches, which carries at most 4.8 MB in a
lifetime. --control posts them one after another.
"""

import os
import time

from lib.harness import run_test
from lib_store import IS_CONTROL, MIB, map_parallel, start_star

CLIENT_COUNT, MESSAGE_BYTES = 8, 3 * MIB // 2
RATE_KBIT, LIFETIME_S = 64, 600


def check_admission():
    with start_star(link_settings={"mesh": {"rate_kbit": RATE_KBIT}}) as (_, [sender], receiver):
        time.sleep(2)
        payload = os.urandom(MESSAGE_BYTES)
        statuses = map_parallel(
            lambda index: sender.post_message(receiver, f"logs-{index}", payload)[0],
            range(CLIENT_COUNT),
            1 if IS_CONTROL else CLIENT_COUNT,
        )
    print(statuses)
    assert 201 in statuses, "no message was confirmed"
    confirmed_bytes = statuses.count(201) * MESSAGE_BYTES
    return [f"{confirmed_bytes} bytes were confirmed"] * (confirmed_bytes > RATE_KBIT * 125 * LIFETIME_S)


run_test(check_admission)
