#!/usr/bin/env python3
"""While a fast link is alive, commands arrive. They must resume promptly when the only link returns.

A vehicle's [[peer]] table names the post by a host name with four addresses, of which only the first works. The link
fails for OUTAGE_S (default 13) and returns with another local address, as LTE does. The vehicle has meanwhile left the
working address. --control gives the name only that address. --metered marks the link as metered. --certified keeps the
generated certificates and `posts`. --reboot reboots the post instead. ADDRESS_COUNT shortens the list of addresses.
"""

import os
import re
import sys
import time

from lib_fleet_file import IS_CONTROL, require, run_case

OUTAGE_S, MAX_RECOVERY_S = float(os.environ.get("OUTAGE_S", 13)), 3
ADDRESS_COUNT = 1 if IS_CONTROL else int(os.environ.get("ADDRESS_COUNT", 4))
COMMAND_PORT = 9000


def run_scenario(fleet):
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-2", 2)
    for node in fleet.nodes:
        node.attach_link("lte", has_endpoint=node is post, metered="--metered" in sys.argv)
        node.run_ip("address flush dev lte", f"address add 10.100.0.{node.index}/32 dev lte")
        node.run_ip("route add 10.100.0.0/24 dev lte")
    fleet.generate_configs()
    for node in fleet.nodes:
        node.deploy_config()
        text = node.config_path.read_text().replace("10.100.0.1:", "post.test:")
        if "--certified" not in sys.argv:
            text = re.sub(r"^(certificate_file|authority_files|policy_file|posts) = .*\n", "", text, flags=re.MULTILINE)
        node.config_path.write_text(text + f'\n[[rule]]\nclass = "command"\nports = {COMMAND_PORT}\n')
    hosts_path, nsswitch_path = fleet.directory / "hosts", fleet.directory / "nsswitch.conf"
    hosts_path.write_text("".join(f"10.100.0.{index} post.test\n" for index in (1, 101, 102, 103)[:ADDRESS_COUNT]))
    nsswitch_path.write_text("hosts: files\n")
    mounts = f"mount --bind {hosts_path} /etc/hosts && mount --bind {nsswitch_path} /etc/nsswitch.conf"
    engine.command_prefix = ["unshare", "--mount", "sh", "-c", f'{mounts} && exec "$@"', "sh"]
    for node in fleet.nodes:
        node.start_daemon()
    engine.wait_for_peers("post-1")
    sender, receiver = post.open_socket(), engine.open_socket(port=COMMAND_PORT)
    receiver.setblocking(False)

    def send_commands(duration_s, stops_at_arrival=False):
        """Sends at 50 Hz. Returns the seconds until the first arrival, or None."""
        start_time, arrival_s = time.monotonic(), None
        while time.monotonic() - start_time < duration_s and not (stops_at_arrival and arrival_s):
            try:
                sender.sendto(b"command", (engine.address, COMMAND_PORT))
                time.sleep(0.02)
                while receiver.recv(100):
                    arrival_s = arrival_s or time.monotonic() - start_time
            except OSError:
                pass
        return arrival_s

    require(send_commands(3), "no command arrived before the outage")
    if "--reboot" in sys.argv:
        post.stop_daemon()
        post.reboot_host()
        send_commands(OUTAGE_S)
        post.start_daemon()
    else:
        engine.set_link_reachable("lte", False)
        engine.run_ip("address add 10.100.0.3/32 dev lte", "address delete 10.100.0.2/32 dev lte")
        send_commands(OUTAGE_S)
        engine.set_link_reachable("lte", True)
    print("endpoints:", [path["endpoint"] for path in engine.get_peer("post-1")["paths"]])
    recovery_s = send_commands(70, stops_at_arrival=True)
    print(f"recovery_s={recovery_s}")
    return [f"commands resumed after {recovery_s} s"] if recovery_s is None or recovery_s > MAX_RECOVERY_S else []


run_case(run_scenario)
