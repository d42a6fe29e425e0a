#!/usr/bin/env python3
"""Promise: deleting both key files replaces a node's key, and `kestrel fleet` lists what to deploy.

Fault: after a key replacement the command says "changed; copy each node's directory ... and reload kestreld", and lists
only the node's peers. Doing that cuts the node off. Copying the node's directory too does not help: the reload is
refused, while `kestrel check` exits with 0. The case restarts a node only if the output mentions a restart.
--control changes an address instead of a key.
"""

import shutil
import time
from pathlib import Path

from lib.load import KESTREL, WORK_DIRECTORY, run_command
from lib_operator import IS_CONTROL, create_pair, format_toml, measure_commands, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    hosts = {host.name: host for host in (post, engine)}
    fleet_path, output_directory = Path(WORK_DIRECTORY, "fleet.toml"), Path(WORK_DIRECTORY, "nodes")
    fleet = {
        "link": [{"name": "mesh", "type": "udp", "interface": "mesh"}],
        "node": [
            {
                "name": host.name,
                "address": [f"{host.address}/16"],
                "state_directory": host.state_directory,
                "control_socket": host.socket_path,
                "links": [{"name": "mesh", "endpoint": f"10.100.0.{host.index}"}],
            }
            for host in hosts.values()
        ],
    }

    def generate_fleet():
        fleet_path.write_text(format_toml(fleet))
        return run_command(KESTREL, "fleet", fleet_path).stdout

    def copy_directory(host):
        shutil.copytree(output_directory / host.name, host.directory, dirs_exist_ok=True)
        host.config = None

    generate_fleet()
    for host in hosts.values():
        copy_directory(host)
    start_hosts(post, engine)

    if IS_CONTROL:
        fleet["node"][1]["address"].append("10.99.1.7/16")
    else:
        for name in ("private.key", "public.key"):
            (output_directory / "engine-7" / name).unlink()
    output = generate_fleet()
    print(output)
    for line in output.splitlines():
        for host in (host for name, host in hosts.items() if name in line.rpartition(": ")[2].split(", ")):
            copy_directory(host)
            if "restart" in line:
                host.restart_daemon()
            else:
                print(f"reload of {host.name} accepted: {host.reload_daemon()}")
    time.sleep(8)
    result = measure_commands(post, engine, 2)
    print(result)
    return ["the node is cut off after the steps that `kestrel fleet` printed"] if result["lost"] > 5 else []


run_case(run_scenario)
