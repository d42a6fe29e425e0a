#!/usr/bin/env python3
"""The start of a default-class UDP burst on a 20 Mbit/s tbf link causes a command gap of 140 to 180 ms."""

import sys
import time

from lib.load import CommandFlow, create_veth_pair, send_udp_load

post, drone = create_veth_pair("20mbit")
sink = drone.create_socket()
sink.bind(("", 7000))
flow = CommandFlow(post, drone)
time.sleep(1)
send_udp_load(post, drone.address, [7000], 1300, 20000, 5)
result = flow.stop_flow()
print(result)
sys.exit(result["lost"] > 1)
