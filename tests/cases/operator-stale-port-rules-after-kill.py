#!/usr/bin/env python3
"""Promise (docs/configuration.md): `gateway` is the next hop of the link's own default route.

A vehicle has two routers on one Ethernet, each a link. The LTE router fails for good, so the operator leaves one
link in the file, on the default port, with the other router as its gateway. The daemon is killed before any reload
and starts again. The killed daemon's port rules still send that link to the failed router. --control stops it with
SIGTERM.
"""

import signal
import time

from lib_operator import IS_CONTROL, Host, connect_hosts, measure_commands, run_case, start_hosts

POST_ADDRESS = "10.200.0.1"


def run_scenario():
    post, engine, switch = Host("post-1", 1), Host("engine-7", 7), Host("switch", 99)
    routers = {"lte": Host("lte", 2), "sat": Host("sat", 3)}
    post.run_ip(f"address add {POST_ADDRESS}/32 dev lo")
    switch.run_ip("link add br0 up type bridge")
    for host in (engine, *routers.values()):
        host.run_ip(f"link add eth0 up type veth peer name port{host.index} netns {switch.namespace_path}")
        switch.run_ip(f"link set port{host.index} master br0 up")
        host.run_ip(f"address add 10.100.0.{host.index}/24 dev eth0")
    for number, (name, router) in enumerate(routers.items()):
        connect_hosts(router, post, name, f"10.11{number}.0")
        router.run_ip(f"route add default via 10.11{number}.0.1")
        router.run_command("sysctl", "-w", "net.ipv4.ip_forward=1")
        chain = f"type nat hook postrouting priority 100; oifname {name} masquerade;"
        router.run_command("nft", "-f", "-", input=f"table ip nat {{ chain output_nat {{ {chain} }}; }}\n")
        engine.add_link(name, interface="eth0", port=7470 + number, gateway=f"10.100.0.{router.index}")
        post.add_link(name)
    post.add_peer(engine, {})
    engine.add_peer(post, dict.fromkeys(routers, POST_ADDRESS))
    start_hosts(post, engine)

    routers["lte"].run_command("sysctl", "-w", "net.ipv4.ip_forward=0")
    engine.config["link"], engine.config["peer"] = [], []
    engine.add_link("sat", interface="eth0", gateway="10.100.0.3")
    engine.add_peer(post, {"sat": POST_ADDRESS})
    engine.stop_daemon(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    violations = []
    for step, start_daemon in (("the start", engine.start_daemon), ("a further restart", engine.restart_daemon)):
        start_daemon()
        time.sleep(3)
        result = measure_commands(engine, post, 3)
        print(f"after {step}: {result}")
        if result["miss_ratio"] > 0.5:
            violations.append(f"after {step}, {result['lost']} of {result['sent']} commands are lost")
    print(engine.run_ip("rule"), engine.run_doctor())
    return violations


run_case(run_scenario)
