#!/usr/bin/env python3
"""Default-class datagrams of 1,400 bytes must all arrive after the path MTU silently falls to 1,280.

Requires root, nftables and BIN_DIRECTORY. Exits with 1 if a datagram is lost or older than 3 s.
"""

import sys
import time

from lib_veth import DEFAULT_PORT, Flow, create_pair, get_time

rover, base = create_pair()
flow = Flow(rover, base, DEFAULT_PORT, rate_hz=20, payload_bytes=1372)
time.sleep(3)
for node in (rover, base):
    node.run_command("nft add rule ip fault input iifname mesh meta length gt 1280 drop")
fault_time = get_time()
time.sleep(20)
summary = flow.get_summary(fault_time, fault_time + 12)
print(summary)
if summary["delivered_count"] < summary["sent_count"] or summary["max_age_ms"] > 3000:
    sys.exit("expected delivered_count == sent_count and max_age_ms <= 3000")
