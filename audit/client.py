"""Runs one of a node's traffic clients. KESTREL_SOCKET names the daemon's control socket."""

import argparse
import functools
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path

from audit.bulk_client import build_stream_tasks
from audit.file_client import build_file_tasks
from audit.foreign_client import acknowledge_packets, fill_queue
from audit.plan import POST, Plan, load_plan
from audit.record import AuditError
from audit.status_client import record_statuses
from audit.udp_client import receive_flows, send_flows, send_overload, send_probes


def run_api_clients(plan: Plan, node: str, directory: Path) -> None:
    tasks = [*build_stream_tasks(plan, node, directory), *build_file_tasks(plan, node, directory)]
    tasks.append(functools.partial(record_statuses, node, directory))
    for task in tasks:
        threading.Thread(target=task).start()


def run_receivers(plan: Plan, node: str, directory: Path) -> None:
    if node == POST:
        threading.Thread(target=acknowledge_packets, daemon=True).start()
    receive_flows(plan, node, directory)


def send_foreign_traffic(plan: Plan, node: str, directory: Path, window_bytes: str, duration_s: str) -> None:
    fill_queue(plan.nodes[POST].host_address, int(window_bytes), float(duration_s), directory / f"{node}.injected")


ROLES: dict[str, Callable[..., None]] = {
    "receive": run_receivers,
    "api": run_api_clients,
    "send": send_flows,
    "probe": send_probes,
    "overload": send_overload,
    "foreign": send_foreign_traffic,
}


def start_client(
    role: str, node: str, directory: Path, command_prefix: list[str], *options: object
) -> subprocess.Popen[bytes]:
    """Starts a client. Anything that it prints goes to NODE.errors, and invalidates the record."""
    with (directory / f"{node}.errors").open("ab") as log:
        command = [*command_prefix, sys.executable, "-B", "-m", "audit.client", role, node, directory, *options]
        return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, cwd=Path(__file__).parent.parent)


def check_clients(clients: dict[tuple[str, str], subprocess.Popen[bytes]], directory: Path) -> None:
    """Raises AuditError if one of clients, which are keyed by role and node, has failed or printed an error."""
    for (role, node), process in clients.items():
        if errors := (directory / f"{node}.errors").read_text().strip():
            raise AuditError(f"a client on {node} printed: {errors}")
        if process.poll():
            raise AuditError(f"the {role} client on {node} exited with {process.returncode}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=ROLES)
    parser.add_argument("node")
    parser.add_argument("directory", type=Path)
    parser.add_argument("options", nargs="*", help="overload: CLASS SECONDS; foreign: WINDOW_BYTES SECONDS")
    arguments = parser.parse_args()
    function = ROLES[arguments.role]
    function(load_plan(arguments.directory), arguments.node, arguments.directory, *arguments.options)


if __name__ == "__main__":
    main()
