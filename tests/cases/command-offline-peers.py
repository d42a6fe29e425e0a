#!/usr/bin/env python3
"""With 1,000 offline peers that have endpoints, an idle node loses commands to its one live peer every 6 s."""

import base64
import os
import sys
import time

from lib.load import CommandFlow, create_veth_pair, start_daemons

post, drone = create_veth_pair(start=False)
post.write_config(
    drone,
    extra_text="".join(
        f'[[peer]]\nname = "offline-{index}"\npublic_key = "{base64.b64encode(os.urandom(32)).decode()}"\n'
        f'allowed_ips = "10.99.{1 + index // 256}.{index % 256}/32"\n'
        f'paths = [{{ link = "mesh", endpoint = "10.97.0.2:{10000 + index}" }}]\n'
        for index in range(1000)
    ),
)
start_daemons(post, drone)
time.sleep(2)
flow = CommandFlow(post, drone)
time.sleep(21)
result = flow.stop_flow()
print(
    result,
    "gap_start_s:",
    [index / 50 for index, age in enumerate(flow.ages) if age is None and flow.ages[index - 1] is not None],
)
sys.exit(result["miss_ratio"] > 0.001)
