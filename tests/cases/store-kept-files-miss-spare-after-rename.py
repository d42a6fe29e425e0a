#!/usr/bin/env python3
"""Kept files follow a renamed key, and then go to its spare or to the target of a redirect (F15, docs/bulk.md).

engine-8 gets an outbox file, is renamed engine-18, and is destroyed with the file unread. Its spare must get the kept
file. With --redirect, the key is revoked and `kestrel bulk redirect engine-18 engine-20` must move it. --control leaves
out the rename.
"""

import signal
import sys
import time

from lib_certified_store import IS_CONTROL, require, run_case, wait_until


def check_kept_file(fleet):
    post, vehicle = fleet.add_node("post-1", "post"), fleet.add_node("engine-8")
    post.start_daemon()
    vehicle.start_daemon()
    post.wait_for_peers(vehicle)
    post.add_outbox_file(vehicle.name, "map.bin", b"map")
    post.post_message(vehicle.name, "orders", b"order")
    require(wait_until(lambda: not (post.outbox_directory / "engine-8/map.bin").exists(), 10), "the first delivery")
    if not IS_CONTROL:
        vehicle.name = "engine-18"
        vehicle.sign_certificate()
        vehicle.reload_daemon()
        post.wait_for_peers(vehicle)
    time.sleep(2)
    vehicle.stop_daemon(signal.SIGKILL)
    fleet.revoke_node(vehicle, post)
    former_name = vehicle.name
    if "--redirect" in sys.argv:
        vehicle.name = "engine-20"
    vehicle.wipe_disk()
    vehicle.generate_key()
    vehicle.sign_certificate()
    vehicle.start_daemon()
    post.wait_for_peers(vehicle)
    if "--redirect" in sys.argv:
        result = post.run_cli("bulk", "redirect", former_name, vehicle.name)
        require(result.returncode == 0, result.stderr)
        print(result.stdout.strip())
    require(vehicle.drain_inbox(post.name, "orders", 10, 1), "the unread message did not arrive")
    if not wait_until(lambda: vehicle.list_inbox_files(post.name), 20):
        alerts = [alert["message"] for alert in post.get_json("/v1/status")["alerts"]]
        return [f"{vehicle.name} got the message and no file; alerts: {alerts}; files: {post.get_json('/v1/files')}"]
    return []


run_case(check_kept_file)
