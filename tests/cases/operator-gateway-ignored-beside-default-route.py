#!/usr/bin/env python3
"""Promise (docs/deployment.md): "If the host has only one default route, set the other links' `gateway`"; P1.

An LTE router and a satellite terminal are on one Ethernet, and the host's default route leads to the LTE router. As the
manual says, only the satellite link has a `gateway`. Both links use the LTE router, so its failure stops every command.
--control gives the LTE link a `gateway` too.
"""

import time

from lib.load import KESTREL, run_command
from lib_operator import (
    IS_CONTROL,
    Host,
    connect_hosts,
    get_sent_bytes,
    measure_commands,
    require,
    run_case,
    start_hosts,
)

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
    engine.run_ip("route add default via 10.100.0.2")
    for number, (name, router) in enumerate(routers.items()):
        connect_hosts(router, post, name, f"10.11{number}.0")
        router.run_ip(f"route add default via 10.11{number}.0.1")
        router.run_command("sysctl", "-w", "net.ipv4.ip_forward=1")
        router.run_command(
            "nft",
            "-f",
            "-",
            input=(
                f"table ip nat "
                f"{{ chain output_nat {{ type nat hook postrouting priority 100; oifname {name} masquerade; }}; }}\n"
            ),
        )
        options = {"gateway": f"10.100.0.{router.index}"} if name == "sat" or IS_CONTROL else {}
        engine.add_link(name, interface="eth0", port=7470 + number, **options)
        post.add_link(name)
    post.add_peer(engine, {})
    engine.add_peer(post, dict.fromkeys(routers, POST_ADDRESS))
    engine.write_config()
    if run_command(KESTREL, "check", engine.config_path, check=False).returncode != 0:
        return []
    start_hosts(post, engine)
    time.sleep(2)
    require(measure_commands(engine, post, 2)["miss_ratio"] < 0.05, "commands arrive with both routers")
    print("doctor:", engine.run_doctor())
    print("paths:", [(path["link"], path["state"]) for path in engine.get_status()["peers"][0]["paths"]])
    print("bytes through each router:", {name: get_sent_bytes(router, name) for name, router in routers.items()})

    violations = []
    for name, router in routers.items():
        router.run_command("sysctl", "-w", "net.ipv4.ip_forward=0")
        time.sleep(1)
        result = measure_commands(engine, post, 5)
        print(f"without {name}: {result}")
        if result["miss_ratio"] > 0.5:
            violations.append(f"without {name}, {result['lost']} of {result['sent']} commands are lost")
        router.run_command("sysctl", "-w", "net.ipv4.ip_forward=1")
        time.sleep(3)
    return violations


run_case(run_scenario)
