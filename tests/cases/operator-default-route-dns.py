#!/usr/bin/env python3
"""Promise: a node that restarts, as in an upgrade, gets fresh commands within 3 s.

Fault: a vehicle behind NAT reaches the post by a host name, and a reload adds 0.0.0.0/0 to the post's allowed_ips. That
works until the next start. The daemon then routes everything into the tunnel before it resolves the name, so its own
DNS query enters the tunnel and the vehicle never connects. --control writes the post's address instead of its name.
"""

import socket
from pathlib import Path

from lib.load import WORK_DIRECTORY, run_command, start_function
from lib_operator import (
    IS_CONTROL,
    create_pair,
    enter_private_mount_namespace,
    measure_commands,
    require,
    run_case,
    start_hosts,
)

POST_ADDRESS, NAME_SERVER_ADDRESS = "10.100.0.1", "10.200.0.53"


def serve_dns(host):
    """Answers every A query with POST_ADDRESS, and every other query with no record."""
    server = host.create_socket()
    server.bind((NAME_SERVER_ADDRESS, 53))
    while True:
        query, client = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        has_answer = question[-4:-2] == b"\0\1"
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4" + socket.inet_aton(POST_ADDRESS) if has_answer else b""
        server.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([has_answer]) + bytes(4) + question + answer, client)


def run_scenario():
    enter_private_mount_namespace()
    resolver_path = Path(WORK_DIRECTORY, "resolv.conf")
    resolver_path.write_text(f"nameserver {NAME_SERVER_ADDRESS}\n")
    run_command("mount", "--bind", resolver_path, "/etc/resolv.conf")
    post, engine = create_pair(["lte"])
    post.run_ip(f"address add {NAME_SERVER_ADDRESS}/32 dev lo")
    engine.run_ip(f"route add default via {POST_ADDRESS}")
    start_function(serve_dns, post)
    post.config["peer"][0]["paths"] = []
    engine.config["peer"][0]["paths"][0]["endpoint"] = POST_ADDRESS if IS_CONTROL else "post.kestrel.test"
    start_hosts(post, engine)

    engine.config["peer"][0]["allowed_ips"].append("0.0.0.0/0")
    if not engine.reload_daemon():
        print("the file was refused")
        return []
    require(measure_commands(post, engine, 2)["lost"] < 5, "commands did not arrive after the reload")
    print("doctor before the restart:", engine.run_doctor())

    engine.restart_daemon()
    is_connected = engine.run_cli("wait", "--all", "--timeout", "60").returncode == 0
    result = measure_commands(post, engine, 2)
    print(f"connected={is_connected} {result} paths={engine.get_status()['peers'][0]['paths'][0]['endpoint']}")
    print("doctor after the restart:", engine.run_doctor())
    return [] if result["lost"] < 5 else ["the vehicle is unreachable 60 s after its restart"]


run_case(run_scenario)
