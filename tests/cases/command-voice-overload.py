#!/usr/bin/env python3
"""One DSCP EF or TAK flow above the link rate makes half of the commands miss 80 ms on a 50 Mbit/s mesh."""

import sys
import time

from lib.load import CommandFlow, create_lab_pair, send_udp_load

post, drone = create_lab_pair(("mesh",), loss=0.1)
miss_ratios = []
for class_name, port, tos, rate_pps in (("voice", 7000, 0xB8, 5000), ("position", 4242, 0, 10000)):
    sink = drone.create_socket()
    sink.bind(("", port))
    flow = CommandFlow(post, drone)
    send_udp_load(post, drone.address, [port], 1250, rate_pps, 8, tos=tos)
    result = flow.stop_flow()
    print(f"class={class_name} rate_mbit={rate_pps // 100}", result)
    miss_ratios.append(result["miss_ratio"])
    time.sleep(2)
sys.exit(max(miss_ratios) > 0.01)
