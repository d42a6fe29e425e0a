#!/usr/bin/env python3
"""A key that is signed again with --spare must get the messages of its name's former key (S10, docs/membership.md).

engine-8 is destroyed while the post holds messages and a file for it. A new key is signed with --no-spare and connects,
so the data waits. The operator then signs it with --spare and reloads it. --control passes --spare the first time.
"""

import signal
import time

from lib_certified_store import IS_CONTROL, run_case, wait_until

MESSAGE_COUNT = 3


def check_spare(fleet):
    post, vehicle = fleet.add_node("post-1", "post"), fleet.add_node("engine-8")
    post.start_daemon()
    vehicle.start_daemon()
    post.wait_for_peers(vehicle)
    vehicle.stop_daemon(signal.SIGKILL)
    for index in range(MESSAGE_COUNT):
        post.post_message(vehicle.name, "orders", b"%d" % index)
    post.add_outbox_file(vehicle.name, "map.bin", b"map")
    time.sleep(2)
    vehicle.wipe_disk()
    vehicle.generate_key()
    vehicle.sign_certificate("--spare" if IS_CONTROL else "--no-spare")
    vehicle.start_daemon()
    vehicle.wait_for_peers(post)
    time.sleep(2)
    vehicle.sign_certificate("--spare")
    vehicle.reload_daemon()
    messages = vehicle.drain_inbox(post.name, "orders", 15, MESSAGE_COUNT)
    files = wait_until(lambda: vehicle.list_inbox_files(post.name), 5)
    if len(messages) != MESSAGE_COUNT or not files:
        alerts = [alert["message"] for alert in post.get_json("/v1/status")["alerts"]]
        return [f"the spare got {len(messages)} of {MESSAGE_COUNT} messages and the files {files}; alerts: {alerts}"]
    return []


run_case(check_spare)
