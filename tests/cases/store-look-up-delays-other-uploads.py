#!/usr/bin/env python3
"""One client's requests delay no other client.

Twelve clients upload 4 MiB every 3 s to a vehicle that has been revoked. Each upload of another client to the connected
post must be confirmed within 2.5 s. --control leaves the revocation out.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib_certified_store import IS_CONTROL, run_case

CLIENT_COUNT, DURATION_S, MAX_DELAY_S, PAYLOAD = 12, 12, 2.5, bytes(4 << 20)


def run_scenario(fleet):
    engine, post, lost_node = fleet.add_node("engine-7"), fleet.add_node("post-1", "post"), fleet.add_node("engine-8")
    for node in (engine, post, lost_node):
        node.start_daemon()
    engine.wait_for_peers(post, lost_node)
    lost_node.stop_daemon()
    if not IS_CONTROL:
        fleet.revoke_node(lost_node, engine)
    time.sleep(3)
    end_time = time.monotonic() + DURATION_S

    def repeat_upload(index):
        while (start_time := time.monotonic()) < end_time:
            engine.try_post_message(lost_node.name, f"logs-{index}", PAYLOAD)
            time.sleep(max(start_time + 3 - time.monotonic(), 0))

    delay_s = 0
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        executor.map(repeat_upload, range(CLIENT_COUNT))
        while (start_time := time.monotonic()) < end_time:
            engine.post_message(post.name, "logs", PAYLOAD)
            delay_s = max(delay_s, time.monotonic() - start_time)
            time.sleep(0.5)
    result = f"the slowest upload to the post took {delay_s:.1f} s"
    print(result)
    return [result] if delay_s > MAX_DELAY_S else []


run_case(run_scenario)
