#!/usr/bin/env python3
"""Promise (P1; docs/deployment.md, Reload): links change in a reload, and 99.9% of commands arrive within 80 ms.

Fault: none. Ten reloads rename both lossless links of a post, and change nothing else. --control renames only one.
"""

import time

from lib.load import CommandFlow
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

RELOAD_COUNT, MAX_LOST_COUNT = 10, 3


def run_scenario():
    post, engine = create_pair(["mesh", "lte"])
    start_hosts(post, engine)
    time.sleep(2)
    links_and_paths = list(zip(post.config["link"], post.config["peer"][0]["paths"], strict=True))
    flow = CommandFlow(post, engine)
    for index in range(RELOAD_COUNT):
        for link, path in links_and_paths[: 1 if IS_CONTROL else 2]:
            link["name"] = path["link"] = f"{link['interface']}-{index}"
        require(post.reload_daemon(), "reload of the post")
        time.sleep(0.8)
    result = flow.stop_flow()
    print(result)
    return [f"{result['lost']} commands were lost"] if result["lost"] > MAX_LOST_COUNT else []


run_case(run_scenario)
