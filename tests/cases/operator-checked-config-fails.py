#!/usr/bin/env python3
"""Promise: a file that `kestrel check` and a reload accept also starts the daemon.

Fault: mtu = 1200 with an IPv6 prefix in a peer's allowed_ips passes both, and the next start exits with 1.
--control uses mtu = 1280.
"""

from lib_operator import IS_CONTROL, create_pair, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    engine.config["peer"][0]["allowed_ips"].append("fd99::1/128")
    start_hosts(post, engine)
    engine.config["node"]["mtu"] = 1280 if IS_CONTROL else 1200
    if not engine.reload_daemon():
        print("the file was refused")
        return []
    engine.stop_daemon()
    if engine.start_daemon(must_start=False):
        return []
    return [f"the accepted file does not start the daemon: {engine.read_log().splitlines()[-1]}"]


run_case(run_scenario)
