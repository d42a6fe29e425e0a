#!/usr/bin/env python3
"""A node must use one shard for each 400 peers, also if they are certified.

401 certified vehicles join a post one after another, and the post restarts. It needs two CPUs.
With --control the post also has a [[peer]] table for each vehicle.
"""

import os
import signal
import time
from pathlib import Path

from lib_certified_network import IS_CONTROL, format_keys, run_case
from lib_member import run_kestrel, wait_until

VEHICLE_COUNT, HOST_COUNT = 401, 8


def assign_identity(host, number):
    private_key = run_kestrel("genkey").stdout
    (host.directory / "private.key").write_text(private_key)
    host.name, host.address = f"engine-{number}", f"10.99.{1 + number // 250}.{1 + number % 250}"
    host.public_key = run_kestrel("pubkey", input=private_key).stdout.strip()
    host.node_keys = {"state_directory": f"state-{number}", "interface": f"kestrel{number}"}
    host.sign_certificate()


def check_shard_count(network):
    if len(os.sched_getaffinity(0)) < 2:
        raise RuntimeError("the case needs two CPUs")
    post = network.add_node("post-1", "post", ("lte",))
    hosts = [network.add_node(f"host-{index}", media=("lte",)) for index in range(HOST_COUNT)]
    network.start_emulator()
    for host in hosts:
        network.set_link(post, host, "lte")
    post.start_daemon()
    for first_number in range(0, VEHICLE_COUNT, HOST_COUNT):
        batch = hosts[: VEHICLE_COUNT - first_number]
        for number, host in enumerate(batch, first_number):
            assign_identity(host, number)
            host.start_daemon(waits=False)
            if IS_CONTROL:
                fields = {"name": host.name, "public_key": host.public_key, "allowed_ips": [f"{host.address}/32"]}
                post.tables += "[[peer]]\n" + format_keys(fields)
        wait_until(lambda: post.read_log().count(" joined as ") == first_number + len(batch), "the batch joining")
        for host in batch:
            host.stop_daemon(signal.SIGKILL)
    time.sleep(2)
    post.stop_daemon()
    post.start_daemon()
    wait_until(lambda: len(post.get_status()["peers"]) == VEHICLE_COUNT, "the post loading its certificates")
    thread_names = [path.read_text().strip() for path in Path(f"/proc/{post.process.pid}/task").glob("*/comm")]
    result = f"the post has {VEHICLE_COUNT} peers and {thread_names.count('data-plane')} data-plane threads"
    print(result)
    return [result] if thread_names.count("data-plane") < 2 else []


run_case(check_shard_count)
