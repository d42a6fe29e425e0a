#!/usr/bin/env python3
"""A file belongs to the key that its peer's name had when it was stored (docs/bulk.md, F8, F14).

engine-8 gets a file, and is renamed engine-18 while OUTBOX/engine-8 is empty. A new vehicle is signed as engine-8. The
post stores a file for that name before it has met the new vehicle, which must get it. With --control, it has met it.
"""

import time

from lib_certified_store import IS_CONTROL, require, run_case, wait_until


def check_reuse(fleet):
    post, vehicle = fleet.add_node("post-1", "post"), fleet.add_node("engine-8")
    post.start_daemon()
    vehicle.start_daemon()
    post.wait_for_peers(vehicle)
    post.add_outbox_file(vehicle.name, "first.bin", b"first")
    require(wait_until(lambda: not (post.outbox_directory / "engine-8/first.bin").exists(), 10), "the first delivery")
    vehicle.name = "engine-18"
    vehicle.sign_certificate()
    vehicle.reload_daemon()
    post.wait_for_peers(vehicle)
    time.sleep(5)
    new_vehicle = fleet.add_node("engine-8")
    if not IS_CONTROL:
        post.add_outbox_file(new_vehicle.name, "map.bin", b"map")
        time.sleep(2)
    new_vehicle.start_daemon()
    post.wait_for_peers(new_vehicle)
    time.sleep(3)
    post.add_outbox_file(new_vehicle.name, "later.bin", b"later")
    if not wait_until(lambda: "later.bin" in new_vehicle.list_inbox_files(post.name), 70):
        return [f"the new engine-8 got no file: {post.get_json('/v1/files')['peers']}"]
    return []


run_case(check_reuse)
