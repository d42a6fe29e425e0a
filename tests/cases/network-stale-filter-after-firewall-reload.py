#!/usr/bin/env python3
"""A firewall reload restores an old copy of the overlay filter, and the running daemon keeps it.

Fault: the operator saves the firewall with `nft list ruleset`, later adds a peer's LAN prefix and reloads Kestrel, and
then reloads the firewall. --control reloads a firewall file that has only `flush ruleset`.
"""

import signal
import time

from lib.load import create_veth_pair
from lib_filter import add_mesh_host, count_datagrams, edit_config, run_ip
from lib_guards import IS_CONTROL, run_case


def check_case():
    post, drone = create_veth_pair()
    host = add_mesh_host(post)
    run_ip(host, "address add 172.20.0.5/32 dev lo")
    drone.run_command("sh", "-c", "echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter")
    saved_rules = drone.run_command("nft", "list", "ruleset").stdout
    edit_config(drone, '"192.168.1.0/24"', '"192.168.1.0/24", "172.20.0.0/24"')
    drone.process.send_signal(signal.SIGHUP)
    time.sleep(1)
    assert count_datagrams(host, "172.20.0.5", drone, "10.97.0.2") == 0, "the filter is absent before the trigger"
    result = drone.run_command(
        "nft", "-f", "-", input="flush ruleset\n" + ("" if IS_CONTROL else saved_rules), check=False
    )
    assert result.returncode == 0, result.stderr + saved_rules
    time.sleep(2)
    drone.process.send_signal(signal.SIGHUP)
    time.sleep(1)
    count = count_datagrams(host, "172.20.0.5", drone, "10.97.0.2")
    print(f"forged_count={count}")
    return [f"{count} of 20 plain datagrams arrived from the post's LAN prefix"] * (count > 0)


run_case(check_case)
