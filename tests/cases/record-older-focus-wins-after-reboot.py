#!/usr/bin/env python3
"""The latest video focus command must replace earlier ones, also after its issuer's reboot.

While post-2 is out of range, post-1 sets the focus twice. post-2 then sets it on drone-2, reboots and returns.
--control omits the reboot.
"""

import time

from lib.harness import run_test
from lib_certified_record import IS_CONTROL, Fleet


def check_focus():
    with Fleet(["post-1", "post-2", "drone-1", "drone-2"], disk_mib=64) as fleet:
        first_post, second_post, first_drone, second_drone = nodes = list(fleet.nodes.values())
        fleet.connect_all("mesh", delay_ms=5)
        fleet.write_configs()
        fleet.start_daemons()
        for post in (first_post, second_post):
            for drone in (first_drone, second_drone):
                post.wait_for_peer(drone)
        # post-2 and drone-2 form the other side of the partition.
        pairs = [(near, far) for near in (first_post, first_drone) for far in (second_post, second_drone)]
        for pair in pairs:
            fleet.set_link("mesh", *pair, is_cut=True)
        for post, drone in ((first_post, first_drone), (first_post, first_drone), (second_post, second_drone)):
            time.sleep(3)
            result = post.run_cli("video", "focus", drone.name)
            if result.returncode != 0:
                raise RuntimeError(f"`kestrel video focus` on {post.name} failed: {result.stderr}")
        time.sleep(2)
        if not IS_CONTROL:
            second_post.stop_daemon()
            second_post.start_daemon(is_new_boot=True)
        time.sleep(2)
        for pair in pairs:
            fleet.set_link("mesh", *pair, is_cut=False)
        time.sleep(15)
        focused_names = {node.name: (node.get_status()["video_focus"] or {}).get("node") for node in nodes}
        print(focused_names)
        return [
            f"{node.name} has the focus on {focused_names[node.name]}, but the latest command named {second_drone.name}"
            for node in (first_post, second_post, second_drone)
            if focused_names[node.name] != second_drone.name
        ]


run_test(check_focus)
