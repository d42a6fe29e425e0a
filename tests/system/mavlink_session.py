#!/usr/bin/env python3
"""Flies one MAVLink session in the lab, and prints each transfer's time with and without Kestrel."""

import argparse
import contextlib
import dataclasses
import itertools
import json
import os
import statistics
import subprocess
import tempfile
import tomllib
from pathlib import Path

from lab_driver import SOURCE_DIRECTORY, TIMEOUT_S, Fleet, exit_if_unsupported, wait_until

SCRIPT_DIRECTORY = Path(__file__).with_name("mavlink").resolve()
# scripts/test installs node-mavlink here.
MODULE_DIRECTORY = SOURCE_DIRECTORY / "build/node/node_modules"

# The radio is a SiK at AIR_SPEED 64 with MAX_WINDOW 33, which carries 24 kbit/s in each direction.
MEDIA = {
    "mesh": 'type = "shared", rate_kbit = 50000, delay_ms = 5',
    "lte": 'type = "access", wired = "post", rate_kbit = 20000, delay_ms = 35, jitter_ms = 10',
    "radio": 'type = "serial", hub = "post-1", rate_kbit = 48, slot_ms = 37, delay_ms = 5, buffer_bytes = 1850',
    "satellite": 'type = "access", wired = "post", rate_kbit = 2000, delay_ms = 300, metered = true',
}
# Without Kestrel, a session uses the first medium.
LINK_SETS = {
    "all": tuple(MEDIA),
    "radio": ("radio",),
    "satellite": ("satellite",),
    "radio+satellite": ("radio", "satellite"),
}


@dataclasses.dataclass(frozen=True)
class Session:
    links: str
    is_signed: bool
    uses_kestrel: bool = True
    loss: float = 0
    parameter_count: int = 150
    mission_item_count: int = 8
    log_chunk_count: int = 100
    # If set, the autopilot is behind a serial bridge that cuts its bytes into datagrams of at most this size.
    # It must hold the ground station's largest frame, because socat truncates a larger datagram.
    bridge_chunk_size: int | None = None


@dataclasses.dataclass(frozen=True)
class Result:
    station: dict
    vehicle: dict

    @property
    def max_heartbeat_gap_s(self):
        return max(later - earlier for earlier, later in itertools.pairwise(self.station["heartbeat_times_ms"])) / 1000

    @property
    def displayed_loss_ratio(self):
        """The downlink loss that QGroundControl shows."""
        counts = self.station["counts"]
        return counts["sequence_gap"] / (counts["sequence_gap"] + counts["received"])

    def get_stick_ratio(self, max_age_ms):
        return sum(age <= max_age_ms for age in self.vehicle["stick_ages_ms"]) / self.station["stick_count"]


def format_scenario(session):
    names = LINK_SETS[session.links]
    # A radio that carries MAVLink itself reports its buffer to the autopilot.
    radio_status = {} if session.uses_kestrel else {"radio": ", radio_status_hz = 1"}
    groups = [f'{{ name = "{group}", media = {json.dumps(names)} }}' for group in ("drone", "post")]
    media = [
        f'{{ name = "{name}", loss = {session.loss}, {MEDIA[name]}{radio_status.get(name, "")} }}' for name in names
    ]
    return (
        f"duration_s = 3600\ngroup = [{', '.join(groups)}]\nmedium = [{', '.join(media)}]\n"
        'peering = [{ nodes = "drone", peers = "post" }]\n'
    )


def get_direct_transport(fleet, node, medium):
    """Returns the options with which `node` uses `medium` itself."""
    path = Path(fleet.run_command("exec", node, "printenv", "KESTREL_CONFIG").stdout.strip())
    config = tomllib.loads(path.read_text())
    link = next(link for link in config["link"] if link["name"].startswith(medium))
    if link["type"] == "serial":
        return {"device": link["device"]}
    if node == "post-1":
        return {}
    endpoint = next(path["endpoint"] for path in config["peer"][0]["paths"] if path["link"] == link["name"])
    return {"host": endpoint.rpartition(":")[0]}


def fly_session(session, *lab_options, timeout_s=2 * TIMEOUT_S):
    with contextlib.ExitStack() as stack:
        scenario = Path(stack.enter_context(tempfile.TemporaryDirectory()), "scenario.toml")
        scenario.write_text(format_scenario(session))
        fleet = stack.enter_context(Fleet("--quiet", *lab_options, scenario=scenario))
        fleet.environment["NODE_PATH"] = str(MODULE_DIRECTORY)
        # Node.js resolves a name for each datagram, in threads that would reorder them.
        post_address = fleet.run_command("exec", "drone-1", "getent", "hosts", "post-1").stdout.split()[0]
        transports = {"drone-1": {"host": post_address}, "post-1": {}}
        if session.uses_kestrel:
            fleet.run_command("exec", "drone-1", "kestrel", "wait", "--all", "--timeout", TIMEOUT_S)
        else:
            transports = {node: get_direct_transport(fleet, node, LINK_SETS[session.links][0]) for node in transports}
            fleet.run_command("kill", *transports)
            for node in transports:
                wait_until(
                    lambda node=node: fleet.run_command("exec", node, "kestrel", "status", check=False).returncode != 0,
                    f"the daemon of {node} did not exit",
                )

        if session.bridge_chunk_size:
            device = fleet.directory / "autopilot"
            addresses = (f"PTY,link={device},rawer", "UDP4-SENDTO:post-1:14550")
            fleet.start_command("exec", "drone-1", "socat", f"-b{session.bridge_chunk_size}", *addresses)
            wait_until(device.exists, f"socat did not create {device}")
            transports["drone-1"] = {"device": str(device)}

        def start_script(node, name):
            options = json.dumps(dataclasses.asdict(session) | transports[node])
            return fleet.start_command("exec", node, "node", SCRIPT_DIRECTORY / name, options, stdout=subprocess.PIPE)

        station, vehicle = start_script("post-1", "station.js"), start_script("drone-1", "vehicle.js")
        station_report = json.loads(station.communicate(timeout=timeout_s)[0])
        vehicle.terminate()
        return Result(station_report, json.loads(vehicle.communicate(timeout=TIMEOUT_S)[0]))


def format_result(result):
    ages = result.station["attitude_ages_ms"]
    return (
        "".join(f"{duration:11.2f}" for duration in result.station["durations_s"].values())
        + f"{result.get_stick_ratio(80):9.1%}{result.get_stick_ratio(1500):9.1%}{result.max_heartbeat_gap_s:10.1f}"
        + f"{statistics.median(ages or [0]):9.0f}{result.displayed_loss_ratio:9.1%}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--links", action="append", choices=LINK_SETS, help="default: each in turn")
    parser.add_argument("--loss", type=float, default=0, help="on every link (default: %(default)s)")
    parser.add_argument("--parameters", type=int, default=500, help="default: %(default)s")
    parser.add_argument("--mission-items", type=int, default=20, help="default: %(default)s")
    parser.add_argument("--log-chunks", type=int, default=300, help="of 90 bytes (default: %(default)s)")
    parser.add_argument("--timeout", type=float, default=300, help="seconds for a session (default: %(default)s)")
    parser.add_argument("--no-direct", action="store_true", help="omit the sessions without Kestrel")
    parser.add_argument("--daemon-directory", type=os.path.abspath, help="runs the kestreld in that directory")
    arguments = parser.parse_args()
    exit_if_unsupported()

    lab_options = ("--bin-directory", arguments.daemon_directory) if arguments.daemon_directory else ()
    sizes = (arguments.parameters, arguments.mission_items, arguments.log_chunks)
    lines = [
        f"{'':34}{'seconds for':>44}{'sticks':>18}{'heartbeat':>10}{'attitude':>9}{'loss':>9}",
        f"{'':34}{'command':>11}{'parameters':>11}{'mission':>11}{'log':>11}"
        f"{'80 ms':>9}{'at all':>9}{'gap, s':>10}{'age, ms':>9}{'shown':>9}",
    ]
    modes = (True,) if arguments.no_direct else (False, True)
    for links, is_signed, uses_kestrel in itertools.product(arguments.links or LINK_SETS, (False, True), modes):
        session = Session(links, is_signed, uses_kestrel, arguments.loss, *sizes)
        try:
            text = format_result(fly_session(session, *lab_options, timeout_s=arguments.timeout))
        except subprocess.TimeoutExpired:
            text = f"  did not finish in {arguments.timeout:.0f} s"
        lines.append(
            f"{links:16}{'signed' if is_signed else 'unsigned':9}{'kestrel' if uses_kestrel else 'direct':9}{text}"
        )
    print("\n".join(lines))


if __name__ == "__main__":
    main()
