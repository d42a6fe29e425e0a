#!/usr/bin/env python3
"""A crash loses the count of at most 2 s, or of 1% of the allowance up to 10 MB, whichever is more.

A steady flow of about 0.9 MB/s crosses a metered link. The daemon is killed 1.9 s after it has written `usage`. That
content was already 0.5 to 0.75 s old, so about 2.5 s of traffic are lost. --control stops the daemon with SIGTERM.
"""

import signal
import threading
import time

from lib_fleet_file import IS_CONTROL, run_case, wait_until
from lib_operator import require


def run_scenario(fleet):
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-7", 7)
    post.attach_link("lte", has_endpoint=True)
    engine.attach_link("lte", metered=True, allowance_bytes=100_000_000)
    fleet.start_nodes()
    sender, stop_event = engine.open_socket(), threading.Event()
    post.open_socket(port=9002)
    initial_offset = engine.get_interface_bytes("lte") - engine.get_link_usage("lte")["used_bytes"]

    def send_traffic():
        while not stop_event.wait(0.001):
            sender.sendto(bytes(1000), (post.address, 9002))

    threading.Thread(target=send_traffic, daemon=True).start()
    time.sleep(5)
    usage_path = engine.state_directory / "usage"
    old_text = usage_path.read_text()
    require(wait_until(lambda: usage_path.read_text() != old_text, 5, 0.005), "the total was not saved")
    start_time, start_bytes = time.monotonic(), engine.get_interface_bytes("lte")
    time.sleep(1.9)
    engine.stop_daemon(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    duration_s = time.monotonic() - start_time
    stop_event.set()
    end_bytes = engine.get_interface_bytes("lte")
    engine.start_daemon()
    lost_bytes = end_bytes - initial_offset - engine.get_link_usage("lte")["used_bytes"]
    lost_s = lost_bytes / ((end_bytes - start_bytes) / duration_s)
    print(f"lost_bytes={lost_bytes} lost_s={lost_s:.2f}")
    return [f"the count of {lost_s:.2f} s ({lost_bytes} bytes) was lost"] if lost_s > 2.15 and lost_bytes > 1e6 else []


run_case(run_scenario)
