#!/usr/bin/env python3
"""When a key gets another name, its waiting files should follow the key, as its messages do.

The post's outbox is sending a file to engine-8 when that node is renamed engine-18. The file must arrive. With
--control, the certificate is renewed under the same name.
"""

import os
import time

from lib_certified_store import IS_CONTROL, run_case, wait_until


def check_rename(fleet):
    post, vehicle = fleet.add_node("post-1", "post"), fleet.add_node("engine-8")
    post.limit_rate(2000)
    post.start_daemon()
    vehicle.start_daemon()
    post.wait_for_peers(vehicle)
    post.add_outbox_file(vehicle.name, "map.bin", os.urandom(2_000_000))
    time.sleep(3)
    if not IS_CONTROL:
        vehicle.name = "engine-18"
    vehicle.sign_certificate()
    vehicle.reload_daemon()
    post.wait_for_peers(vehicle)
    if not wait_until(lambda: vehicle.list_inbox_files(post.name), 70):
        alerts = [alert["message"] for alert in post.get_json("/v1/status")["alerts"]]
        return [f"{vehicle.name} got no file in 70 s; alerts: {alerts}"]
    return []


run_case(check_rename)
