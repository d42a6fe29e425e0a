#!/usr/bin/env python3
"""Promise (docs/configuration.md): with `metered = true`, "bytes on this link cost money, so use it sparingly".

The vehicle has the LTE and metered satellite links of packaging/kestrel.example.toml, which both lead to the post's one
public address. The vehicle's upload avoids the satellite, but a file from the post fills it. The post has one link, so
no setting there can mark the path. --control sends the file from the vehicle instead.
"""

import os
import time

from lib_operator import IS_CONTROL, Host, connect_hosts, get_sent_bytes, require, run_case, start_hosts

FILE_SIZE = 8 << 20
MAX_METERED_RATIO = 0.05


def run_scenario():
    post, engine, router = Host("post-1", 1), Host("engine-7", 7), Host("router", 99)
    router.run_command("sysctl", "-w", "net.ipv4.ip_forward=1")
    connect_hosts(post, router, "wan", "10.110.0")
    post.run_ip("route add default via 10.110.0.99")
    post.add_link("wan")
    for number, (name, rate) in enumerate((("lte", "10mbit"), ("sat", "2mbit"))):
        connect_hosts(engine, router, name, f"10.10{number}.0")
        engine.add_link(name, gateway=f"10.10{number}.0.99", metered=name == "sat")
        for host in (engine, router):
            host.run_command("tc", *f"qdisc add dev {name} root tbf rate {rate} burst 8k latency 50ms".split())
    post.add_peer(engine, {})
    engine.add_peer(post, {"lte": "10.110.0.1", "sat": "10.110.0.1"})
    start_hosts(post, engine)
    time.sleep(2)

    sender, receiver = (engine, post) if IS_CONTROL else (post, engine)
    path = sender.directory / "map.bin"
    path.write_bytes(os.urandom(FILE_SIZE))
    require(sender.run_cli("send", "--to", receiver.name, "--timeout", 40, path).returncode == 0, "kestrel send")
    metered_bytes = get_sent_bytes(engine, "sat") + get_sent_bytes(router, "sat")
    summary = f"a file of {FILE_SIZE} bytes from {sender.name} put {metered_bytes} bytes on the metered link"
    print(summary)
    return [summary] * (metered_bytes > MAX_METERED_RATIO * FILE_SIZE)


run_case(run_scenario)
