#!/usr/bin/env python3
"""Promise (docs/files.md): `kestrel send` "runs until the peer has verified and stored every file, and then exits
with 0". A peer's messages follow its key through a rename.

Fault: during `kestrel send --to engine-8`, the post renumbers its peers in one reload: engine-8 becomes engine-7, and
engine-9 becomes engine-8. The rest of the directory goes to the other vehicle, and the command exits 0 although neither
has every file. --control reloads an unchanged file.
"""

import os
import subprocess

from lib.load import KESTREL, start_process, wait_until
from lib_operator import IS_CONTROL, Host, connect_hosts, require, run_case, start_hosts

FILE_COUNT = 20


def count_files(host):
    return len(list((host.state_directory / "inbox").glob("post-1/maps/*")))


def run_scenario():
    post, vehicles = Host("post-1", 1), [Host("engine-8", 8), Host("engine-9", 9)]
    for vehicle in vehicles:
        link_name, subnet = f"mesh{vehicle.index}", f"10.{100 + vehicle.index}.0"
        connect_hosts(post, vehicle, link_name, subnet)
        post.run_command(*f"tc qdisc add dev {link_name} root tbf rate 20mbit burst 16k latency 50ms".split())
        for host, peer in ((post, vehicle), (vehicle, post)):
            host.add_link(link_name)
            host.add_peer(peer, {link_name: f"{subnet}.{peer.index}"})
    start_hosts(post, *vehicles)
    directory = post.directory / "maps"
    directory.mkdir()
    for index in range(FILE_COUNT):
        (directory / f"tile-{index}").write_bytes(os.urandom(1 << 20))
    arguments = ["--socket", post.socket_path, "send", "--timeout", "40", "--to", "engine-8", directory]
    command = start_process(KESTREL, *arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    require(wait_until(lambda: count_files(vehicles[0]) >= 5, 20), "the first files")
    if not IS_CONTROL:
        post.config["peer"][0]["name"], post.config["peer"][1]["name"] = "engine-7", "engine-8"
    require(post.reload_daemon(), "the reload was refused")
    print(command.communicate()[0].splitlines()[-1])
    counts = [count_files(vehicle) for vehicle in vehicles]
    print(f"exit status={command.returncode} files at the two vehicles={counts}")
    is_split = command.returncode == 0 and FILE_COUNT not in counts
    return ["the command exited 0, and no vehicle has every file"] if is_split else []


run_case(run_scenario)
