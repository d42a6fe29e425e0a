#!/usr/bin/env python3
"""A LAN's group packets must reach the members through its second gateway when the first one dies.

Two nodes are certified for one LAN and set `lan`. The chain crew-1, ..., crew-4 starts at both, and its links are
lossless. crew-4 pings the first gateway, which is then killed. With --control the second one is killed instead.
"""

import signal
import time

from lib_certified_network import IS_CONTROL, VOICE_PORT, count_deliveries, run_case

GROUP, LAN_PREFIX, TIMEOUT_S = "239.192.41.1", "192.168.7.0/24", 30


def check_failover(network):
    gateways = [network.add_node(f"gateway-{index}", groups=[GROUP], lan="eth0") for index in (1, 2)]
    crews = [network.add_node(f"crew-{index}", groups=[GROUP]) for index in range(1, 5)]
    tablet = network.add_node("tablet", media=())
    network.start_emulator()
    tablet.run_ip(
        "link add switch up type bridge mcast_snooping 0",
        "address add 192.168.7.20/24 dev switch",
        "route add 224.0.0.0/4 dev switch",
    )
    for gateway in gateways:
        gateway.sign_certificate("--address", LAN_PREFIX)
        port = f"port{gateway.index}"
        tablet.run_ip(
            f"link add {port} type veth peer name eth0 netns {gateway.namespace}", f"link set {port} master switch up"
        )
        gateway.run_ip(f"address add 192.168.7.{gateway.index}/24 dev eth0", "link set eth0 up")
    network.connect_all([*gateways, crews[0]])
    network.connect_chain(crews)
    network.start_daemons(gateways + crews)
    time.sleep(12)
    listener = crews[-1]
    listener.wait_for_contact(gateways[0])
    voice_socket = listener.open_socket(VOICE_PORT, GROUP)
    if count_deliveries(tablet, voice_socket, GROUP) < 45:
        raise RuntimeError(f"the tablet's voice does not reach {listener.name}")
    gateways[1 if IS_CONTROL else 0].stop_daemon(signal.SIGKILL)
    start_time = time.monotonic()
    while time.monotonic() - start_time < TIMEOUT_S:
        if (delivered_count := count_deliveries(tablet, voice_socket, GROUP)) >= 45:
            return []
    return [
        f"{TIMEOUT_S} s after the first gateway died, {listener.name} receives {delivered_count} of 50 voice packets"
    ]


run_case(check_failover)
