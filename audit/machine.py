"""Audits one daemon on each of several machines. README.md gives the sequence of commands."""

import argparse
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from audit.bulk_client import get_overload_path, wait_until_drained
from audit.client import check_clients, start_client
from audit.collect import collect_records, send_record
from audit.faults import OVERLOAD_KINDS, POLL_INTERVAL_S, draw_clock_step
from audit.fleet import NodeOperator, build_read_error_library, create_fleet
from audit.plan import (
    DEFAULT_DEADLINES_MS,
    POST,
    Node,
    build_plan,
    find_allocating_node,
    load_plan,
    save_plan,
    select_group,
)
from audit.record import AuditError, Fault, append_fault, is_stop_requested, read_packets, request_stop

OVERLAY_PREFIX = "10.99.0.0/16"
LINK_PORTS = {"first": 7470, "second": 7471}
CONTROL_SOCKET = "/run/kestrel/kestrel.sock"
MACHINE_FAULT_KINDS = ("kill", "pause", "reload", "read_errors", *OVERLOAD_KINDS)
MAX_SMALL_FLEET_VEHICLE_COUNT = 8
CLIENT_START_TIME_S = 1


def prepare_fleet(arguments: argparse.Namespace) -> None:
    hosts = dict(assignment.split("=") for assignment in arguments.hosts)
    nodes = {
        name: Node(f"10.99.0.{number}", [], host_address=host) for number, (name, host) in enumerate(hosts.items(), 1)
    }
    for node in nodes.values():
        node.inbox_directory = str(arguments.state_directory / "inbox")
    plan = build_plan(nodes, DEFAULT_DEADLINES_MS, arguments.seed)
    if len(select_group(nodes, "vehicle")) <= MAX_SMALL_FLEET_VEHICLE_COUNT:
        for stream in plan.streams:  # More traffic, so that a power loss finds a commit in progress.
            stream.rate_kbit *= 5 if stream.receiver == POST else 40
    settings = {
        name: {
            "state_directory": str(arguments.state_directory),
            "links": [
                {"name": link, "type": "udp", "port": port, "endpoint": host} for link, port in LINK_PORTS.items()
            ],
        }
        for name, host in hosts.items()
    }
    build_read_error_library(arguments.fleet_directory)
    create_fleet(plan, settings, arguments.fleet_directory)
    save_plan(plan, arguments.fleet_directory)


class NodeSupervisor:
    """Runs one machine's daemon and clients, and injects the faults that need no help from the hypervisor."""

    def __init__(self, node: str, directory: Path, fleet_directory: Path) -> None:
        self.node = node
        self.directory = directory
        self.fleet_directory = fleet_directory
        self.config = directory / f"{node}.config/kestrel.toml"
        self.operator = NodeOperator(node, directory, self.config, CONTROL_SOCKET)
        self.marker_path = directory / f"{node}.fault_start"  # Exists during a fault, which a power loss may cut short.
        self.clients: dict[tuple[str, str], subprocess.Popen[bytes]] = {}

    def start_clients(self, *roles: str) -> None:
        self.clients |= {(role, self.node): start_client(role, self.node, self.directory, []) for role in roles}

    def start_daemon(self) -> None:
        environment = os.environ | {
            "LD_PRELOAD": str(self.fleet_directory / "read_errors.so"),
            "AUDIT_READ_ERROR_FILE": str(self.config.with_name("read_errors")),
        }
        with (self.directory / f"{self.node}.log").open("ab") as log:
            self.daemon = subprocess.Popen(
                ["kestreld", "--config", self.config], stdout=log, stderr=log, env=environment
            )

    def begin_fault(self, kind: str, start: int) -> None:
        self.marker_path.symlink_to(f"{kind} {start}")  # Atomic, unlike a write.

    def end_fault(self) -> None:
        kind, start = os.readlink(self.marker_path).split()
        append_fault(self.directory, Fault(kind, self.node, int(start), time.monotonic_ns()))
        self.marker_path.unlink()

    def start_node(self) -> None:
        """After a power loss, records it at the time of the last probe, and ends the fault that it interrupted."""
        shutil.copytree(self.fleet_directory / "nodes" / self.node, self.config.parent, dirs_exist_ok=True)
        self.config.with_name("read_errors").unlink(missing_ok=True)
        get_overload_path(self.directory, self.node).unlink(missing_ok=True)
        Path(f"{CONTROL_SOCKET}.commit").unlink(missing_ok=True)  # A reboot erases it.
        if self.marker_path.is_symlink():
            self.end_fault()
        probe_times = [time for path in self.directory.glob("probe.*") for _, time, _ in read_packets(path)[-1:]]
        if probe_times:
            self.begin_fault("power_loss", max(probe_times))
        self.start_clients("receive", "probe")
        time.sleep(CLIENT_START_TIME_S)
        if probe_times:
            self.end_fault()
        self.start_daemon()
        self.start_clients("api", "send")

    def overload_class(self, traffic_class: str, duration_s: float) -> None:
        if traffic_class == "bulk":
            get_overload_path(self.directory, self.node).touch()
            time.sleep(duration_s)
            get_overload_path(self.directory, self.node).unlink()
        else:
            process = start_client("overload", self.node, self.directory, [], traffic_class, duration_s)
            self.clients["overload", self.node] = process
            process.wait()

    def inject_fault(self, kind: str) -> None:
        duration_s = random.choice((0.05, 0.5, 2, 4)) * random.uniform(0.2, 1)
        self.begin_fault(kind, time.monotonic_ns())
        if kind == "clock_step":
            time.clock_settime(time.CLOCK_REALTIME, time.time() + draw_clock_step(random.Random()))
        elif kind == "reload":
            self.operator.reload_config()
        elif kind == "read_errors":
            with self.operator.inject_read_errors(random.Random()):
                time.sleep(2 + duration_s)
        elif kind in OVERLOAD_KINDS:
            self.overload_class(kind.removeprefix("overload_"), 2 + duration_s)
        elif kind == "pause":
            self.daemon.send_signal(signal.SIGSTOP)
            time.sleep(duration_s)
            self.daemon.send_signal(signal.SIGCONT)
        else:
            self.daemon.kill()
            self.daemon.wait()
            time.sleep(random.uniform(5, 20) if kind == "allocator_death" else duration_s)
        self.end_fault()
        if kind in ("kill", "allocator_death"):
            self.start_daemon()

    def supervise_node(self, kinds: list[str], interval_s: float) -> None:
        """Injects a fault at a mean of interval_s until the drain. Returns only by raising AuditError."""
        while True:
            time.sleep(POLL_INTERVAL_S)
            check_clients(self.clients, self.directory)
            if self.daemon.poll() is not None:
                raise AuditError(f"kestreld exited with {self.daemon.returncode}")
            if kinds and random.random() < POLL_INTERVAL_S / interval_s and not is_stop_requested(self.directory):
                self.inject_fault(random.choice(kinds))


def run_node(arguments: argparse.Namespace) -> None:
    directory, node = arguments.record_directory, arguments.node
    directory.mkdir(parents=True, exist_ok=True)
    shutil.copy(arguments.fleet_directory / "plan.json", directory)
    # Without this route, the clients' packets would take the default route while the daemon is stopped.
    subprocess.run(["ip", "route", "replace", "unreachable", OVERLAY_PREFIX, "metric", "9999"], check=True)
    os.environ["KESTREL_SOCKET"] = CONTROL_SOCKET
    supervisor = NodeSupervisor(node, directory, arguments.fleet_directory.resolve())
    plan, kinds = load_plan(directory), [*arguments.faults, *["clock_step"] * arguments.step_clock]
    if not any(flow.is_overload and flow.sender == node for flow in plan.flows):
        kinds = [kind for kind in kinds if kind not in OVERLOAD_KINDS]
    if "kill" in kinds and node == find_allocating_node(plan):
        kinds.append("allocator_death")
    try:
        supervisor.start_node()
        supervisor.supervise_node(kinds, arguments.fault_interval)
    except (AuditError, OSError) as error:
        with (directory / f"{node}.errors").open("a") as log:
            print(f"the run was aborted: {error}", file=log)
        sys.exit(f"The audit of {node} is aborted, and its record is invalid: {error}")


def drain_node(arguments: argparse.Namespace) -> None:
    directory = arguments.record_directory
    request_stop(directory)
    if not wait_until_drained(load_plan(directory), [arguments.node], directory, arguments.seconds):
        sys.exit(f"{arguments.node} still has unfinished messages or files after {arguments.seconds} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare", help="write the keys, the configurations and the plan")
    prepare.set_defaults(function=prepare_fleet)
    prepare.add_argument("fleet_directory", type=Path)
    prepare.add_argument("state_directory", type=Path, help="on each machine, on the disk that loses power")
    prepare.add_argument("--seed", type=int, default=1)
    prepare.add_argument("hosts", nargs="+", metavar="NODE=ADDRESS", help="post-1, drone-N and vehicle-N")
    start = commands.add_parser("start", help="run the daemon and the clients, and inject faults")
    drain = commands.add_parser("drain", help="stop sending and injecting faults, and wait for bulk")
    for command, function in ((start, run_node), (drain, drain_node)):
        command.set_defaults(function=function)
        command.add_argument("node")
        command.add_argument("record_directory", type=Path, help="absolute; must keep unsynced writes in a power loss")
    start.add_argument("fleet_directory", type=Path)
    start.add_argument("--faults", nargs="*", choices=MACHINE_FAULT_KINDS, default=MACHINE_FAULT_KINDS)
    start.add_argument("--step-clock", action="store_true", help="also set this machine's wall clock, permanently")
    start.add_argument("--fault-interval", type=float, default=60, help="mean seconds between faults")
    drain.add_argument("seconds", type=float, help="the timeout")
    collect = commands.add_parser("collect", help="receive the record of every machine")
    collect.set_defaults(function=lambda arguments: collect_records(arguments.output_directory, arguments.count))
    collect.add_argument("output_directory", type=Path, help="a new directory")
    collect.add_argument("count", type=int, help="the number of machines")
    send = commands.add_parser("send", help="send this machine's record to the one that collects")
    send.set_defaults(function=lambda arguments: send_record(arguments.record_directory, arguments.address))
    send.add_argument("record_directory", type=Path)
    send.add_argument("address")
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
