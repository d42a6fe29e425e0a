#!/usr/bin/env python3
"""The link must recover when the active UDP port pair is blocked twice, since two of four pairs stay open.

Requires root, nftables and BIN_DIRECTORY. Exits with 1 if delivery does not resume within 30 s.
"""

import sys
import time

from lib_veth import COMMAND_PORT, Flow, create_pair, get_time, wait_until


def get_peer_port(node):
    return node.get_status()["peers"][0]["paths"][0]["endpoint"].split(":")[1]


rover, base = create_pair()
flows = [Flow(rover, base, COMMAND_PORT), Flow(base, rover, COMMAND_PORT)]
for block_count in (1, 2):
    time.sleep(4)
    rover_port, base_port = get_peer_port(base), get_peer_port(rover)
    base.run_command(f"nft add rule ip fault input udp sport {rover_port} udp dport {base_port} drop")
    rover.run_command(f"nft add rule ip fault input udp sport {base_port} udp dport {rover_port} drop")
    fault_time = get_time()
    recovery_s = wait_until(lambda: all(flow.has_delivery_since(fault_time) for flow in flows), 30)
    print(f"block_count={block_count} rover_port={rover_port} base_port={base_port} recovery_s={recovery_s}")
    if recovery_s is None:
        sys.exit("expected delivery in both directions within 30 s")
