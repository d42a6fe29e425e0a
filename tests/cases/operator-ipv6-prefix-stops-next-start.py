#!/usr/bin/env python3
"""Promise (HANG37): a configuration that `check` and a reload accept does not make the next start fail.

Fault: the vehicle's host has IPv6 disabled by sysctl. The post gains an IPv6 prefix, so the vehicle's [[peer]] table
lists it beside the IPv4 one. `check` and the reload succeed, the status has no alert, and commands flow. At the next
restart the daemon exits, so IPv4 commands stop too. --control leaves IPv6 enabled.
"""

from lib_operator import IS_CONTROL, create_pair, measure_commands, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    if not IS_CONTROL:
        with engine.enter_namespace():
            for name in ("all", "default"):
                with open(f"/proc/sys/net/ipv6/conf/{name}/disable_ipv6", "w") as sysctl_file:
                    sysctl_file.write("1")
    start_hosts(post, engine)
    engine.config["peer"][0]["allowed_ips"].append("fd99::1/128")
    if not engine.reload_daemon():
        require(not IS_CONTROL, "the reload was refused")
        return []
    print("after the reload:", measure_commands(post, engine, 2), engine.get_status()["alerts"], engine.run_doctor())
    engine.stop_daemon()
    if engine.start_daemon(must_start=False):
        return []
    return [f"the next start failed: {engine.read_log().splitlines()[-1]}"]


run_case(run_scenario)
