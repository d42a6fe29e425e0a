#!/usr/bin/env python3
"""Promise: with only the satellite, commands are delivered, and a reload can change a class's
deadline.

Fault: the post's operator raises [class.command] deadline_ms to 500 for a satellite link and reloads. The drone keeps
the default, and the manual does not say that both must agree. Commands arrived before the reload; afterward the drone
discards every one as late, and the post's status blames the links. --control reloads the same value on both nodes.
"""

import os
import signal
import time

from lib.load import CommandFlow, create_lab_pair
from lib_operator import IS_CONTROL, require, run_case


def measure_delivery_ratio(sender, receiver, duration_s):
    flow = CommandFlow(sender, receiver)
    time.sleep(duration_s)
    flow.stop_flow()
    ages = flow.ages[100:-25]
    return round(sum(age is not None for age in ages) / len(ages), 3)


def run_scenario():
    post, drone = create_lab_pair(("sat",), loss=0)
    time.sleep(5)
    old_ratio = measure_delivery_ratio(post, drone, 8)
    require(old_ratio > 0.95, f"only {old_ratio} of the commands arrived before the reload")
    for node in (post, drone) if IS_CONTROL else (post,):
        with open(f"/proc/{node.pid}/root{node.config_path}", "a") as config_file:
            config_file.write("\n[class.command]\ndeadline_ms = 500\n")
        os.kill(node.pid, signal.SIGHUP)
    time.sleep(1)
    require(post.get_status()["peers"][0]["deadlines_ms"]["command"] >= 500, "the reload had no effect")
    new_ratio = measure_delivery_ratio(post, drone, 20)
    status = post.get_status()
    print(
        f"delivered before={old_ratio} after={new_ratio}; post: {status['promises'][0]} {status['alerts']}; "
        f"drone's drops: {drone.get_drops()}"
    )
    return [f"only {new_ratio} of the commands arrive after the reload"] if new_ratio < 0.9 else []


run_case(run_scenario)
