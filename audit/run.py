"""Audits a fleet of real daemons on this machine: records traffic under faults, then checks the record."""

import argparse
import functools
import os
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
import uuid
from pathlib import Path
from typing import Any

from audit.bulk_client import wait_until_drained
from audit.check import add_verdict_option, report_record
from audit.client import check_clients, start_client
from audit.faults import FAULT_KINDS, TMPFS_KINDS, FaultInjector, kill_daemon
from audit.fleet import NodeOperator, build_read_error_library, create_fleet, format_table, run_command
from audit.guests import GuestOperator
from audit.link_faults import parse_trace, run_lab
from audit.loop_disk import create_loop_disk
from audit.plan import DEFAULT_DEADLINES_MS, POST, Node, Plan, add_operator_traffic, build_plan, is_post, save_plan
from audit.record import AuditError, request_stop

AUDIT_ERROR_STATUS = 2
SKIP_STATUS = 77
OVERLAP_READ_PAUSE_S = 3  # Only a snapshot with unacknowledged messages can repeat them.
GROUPS = ("drone", "vehicle", "post", "scout", "guest")
ROOT = Path(__file__).parent.parent
UNSHARE_COMMAND = ["unshare", "--mount-proc", "--pid", "--fork", "--kill-child"]

# The lab gives each start a new time namespace, which is a reboot to the daemon. The wrapper keeps the previous one.
DAEMON_WRAPPER = """#!/bin/sh
export AUDIT_READ_ERROR_FILE="${2%/*}/read_errors"
libraries="$LD_PRELOAD ${0%/*}/read_errors.so" namespace="${2%/*}/time_namespace"
unset LD_PRELOAD
[ -e "$namespace.mounted" ] ||
  { touch "$namespace" && mount --bind /proc/self/ns/time "$namespace" && touch "$namespace.mounted"; }
exec nsenter --time="$namespace" env LD_PRELOAD="$libraries" "${0%/*}/../bin/kestreld" "$@"
"""


def copy_programs(bin_directory: Path, directory: Path) -> None:
    """Puts a copy of the programs on PATH, so that a rebuild does not affect the run."""
    (directory / "bin").mkdir(parents=True)
    for name in ("kestreld", "kestrel", "kestrel-lab"):
        shutil.copy(bin_directory / name, directory / "bin")
    shutil.copytree(bin_directory / "../lib/kestrel", directory / "lib/kestrel")
    build_read_error_library(directory / "fleet")
    (directory / "fleet/kestreld").write_text(DAEMON_WRAPPER)
    (directory / "fleet/kestreld").chmod(0o755)
    os.environ["PATH"] = f"{directory}/bin:{os.environ['PATH']}"


def convert_config(node: str, configs: dict[str, Any], state_directory: Path) -> dict[str, Any]:
    """Returns the keys of the fleet file that give node the links of the lab's configuration."""
    endpoints, serial_names = {}, {}
    for name, config in configs.items():
        for peer, path in ((table["name"], item) for table in config["peer"] for item in table["paths"]):
            if "endpoint" in path and peer == node:
                endpoints[path["link"]] = {"endpoint": path["endpoint"]}
            if "endpoint" not in path and name == node:
                serial_names[path["link"]] = {"name": f"radio-{peer if node == POST else node}"}
    return {
        "links": [link | (endpoints | serial_names)[link["name"]] for link in configs[node]["link"]],
        "control_socket": configs[node]["node"]["control_socket"],
        "state_directory": str(state_directory),
    }


def mount_disks(counts: dict[str, int], directory: Path, has_power_loss: bool) -> None:
    """Must precede `kestrel-lab up`, whose mount namespace sees later mounts only below a shared one."""
    (directory / "disks").mkdir()
    run_command("mount", "--make-shared", "-t", "tmpfs", "tmpfs", directory / "disks")
    for node in (f"{group}-{number}" for group, count in counts.items() for number in range(1, count + 1)):
        disk = directory / "disks" / node
        disk.mkdir()
        size_mib = 512 if is_post(node) else 96
        if has_power_loss and not node.startswith("guest-"):
            create_loop_disk(disk, size_mib)
        else:
            run_command("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", disk)
        (disk / "state").mkdir(mode=0o700)
        run_command("sync", "--file-system", disk)


def format_scenario(path: Path, counts: dict[str, int]) -> str:
    """Adds the groups, each on every medium, and a flow that only makes the lab list each node's endpoints."""
    text = path.read_text()
    media = [medium["name"] for medium in tomllib.loads(text)["medium"]]
    for group, count in counts.items():
        text += format_table("group", {"name": group, "count": count, "media": media})
    flow = {"class": "position", "from": list(counts), "to": "post", "rate_hz": 1, "payload_bytes": 200}
    return text + format_table("flow", flow)


def start_fleet(arguments: argparse.Namespace, directory: Path) -> tuple[Plan, FaultInjector]:
    """Starts the lab, and restarts each daemon with its state on its own file system."""
    counts = {group: count for group in GROUPS if (count := getattr(arguments, f"{group}s"))}
    mount_disks(counts, directory, arguments.power_loss)
    (directory / "scenario.toml").write_text(format_scenario(arguments.scenario, counts))
    run_lab(
        *("up", str(directory / "scenario.toml"), "--quiet", f"--seed={arguments.seed}"),
        *(f"--output-directory={directory}/nodes", f"--bin-directory={directory}/fleet"),
    )
    paths = {path.parent.name: path for path in sorted(directory.glob("nodes/*/kestrel.toml"))}
    configs = {name: tomllib.loads(path.read_text()) for name, path in paths.items()}
    settings = {name: convert_config(name, configs, directory / "disks" / name / "state") for name in configs}
    nodes = {name: Node(config["node"]["address"][0].split("/")[0]) for name, config in configs.items()}
    for name, node in nodes.items():
        endpoint = next(link["endpoint"] for link in settings[name]["links"] if link["name"] == "lte")
        node.host_address, node.inbox_directory = endpoint.split(":")[0], str(paths[name].with_name("inbox"))
    deadlines_ms = DEFAULT_DEADLINES_MS
    if arguments.deadline_ms:
        deadlines_ms = dict.fromkeys(deadlines_ms, (arguments.deadline_ms, arguments.deadline_ms))
    plan = build_plan(nodes, deadlines_ms, arguments.seed)
    plan.media = tomllib.loads(arguments.scenario.read_text())["medium"]
    add_operator_traffic(plan, arguments.outboxes)
    for stream in plan.streams if arguments.overlap else ():
        stream.read_pause_s = OVERLAP_READ_PAUSE_S
    save_plan(plan, directory)
    create_fleet(plan, settings, directory / "fleet")
    state_directories, operators = {}, {}
    for name, path in paths.items():
        state_directory = Path(settings[name]["state_directory"])
        kill_daemon(name, Path(configs[name]["node"]["state_directory"]))
        operators[name] = NodeOperator(name, directory, path, settings[name]["control_socket"])
        operators[name].prepare_reboot()  # Otherwise the new state directory counts as a wipe.
        if nodes[name].role != "guest":
            shutil.copytree(directory / "fleet/nodes" / name, path.parent, dirs_exist_ok=True)
            run_lab("start", name)
            operators[name].wait_for_time_namespace()
        state_directories[name] = state_directory
    texts = [path.read_text() for path in arguments.traces] or [
        run_lab("trace", "lte", f"--rate={rate_kbit}", f"--seed={arguments.seed + rate_kbit}")
        for rate_kbit in (6000, 13000)
    ]
    injector = FaultInjector(plan, state_directories, operators, directory, [parse_trace(text) for text in texts])
    injector.links.apply_initial_cuts(plan)
    for name in (name for name, node in nodes.items() if node.role == "guest"):
        guest_operator = GuestOperator(name, injector, settings[name], arguments.seed)
        guest_operator.start_daemon()
        injector.background_tasks[f"membership of {name}"] = guest_operator.cycle_membership
    return plan, injector


def record_fleet(arguments: argparse.Namespace, directory: Path) -> None:
    copy_programs(arguments.bin_directory, directory)
    try:
        plan, injector = start_fleet(arguments, directory)
        clients = {}
        for role in ("receive", "api", "send"):
            for node in plan.nodes:
                clients[role, node] = start_client(role, node, directory, ["kestrel-lab", "exec", node])
            time.sleep(2)
        for state_directory in injector.state_directories.values():
            if not any(state_directory.iterdir()):
                raise AuditError(f"no daemon uses {state_directory}, so faults of its disk would have no effect")
        supervise = functools.partial(check_clients, clients, directory)
        inject_faults = injector.inject_overlapping_faults if arguments.overlap else injector.inject_faults
        kinds = arguments.faults
        if arguments.power_loss:
            kinds = ["power_loss" if kind in TMPFS_KINDS else kind for kind in kinds]
        inject_faults(kinds, arguments.duration, arguments.fault_interval, arguments.seed, supervise)
        if arguments.posts > 1:
            injector.destroy_last_post()
        time.sleep(3)
        request_stop(directory)
        wait_until_drained(plan, list(plan.nodes), directory, arguments.drain_timeout, supervise)
        time.sleep(2)  # The readers take the last files, and each node reports its last status.
        supervise()
        for client in clients.values():  # A stopping daemon would answer their waiting requests with 503.
            client.kill()
            client.wait()
    finally:
        result = subprocess.run(["kestrel-lab", "down"], capture_output=True, text=True)
        if result.returncode != 0:
            (directory / "lab.errors").write_text(f"kestrel-lab down failed: {result.stdout}{result.stderr}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", type=Path, default=ROOT / "audit/wifi-links.toml", help="the link models")
    parser.add_argument("--drones", type=int, default=12)
    parser.add_argument("--vehicles", type=int, default=40)
    parser.add_argument("--posts", type=int, default=2, help="with 2 or more, vehicles also upload to the role")
    parser.add_argument("--scouts", type=int, default=8, help="nodes in a chain on the mesh, two for each hop")
    parser.add_argument("--guests", type=int, default=2, help="nodes that join by certificate and are revoked")
    parser.add_argument("--outboxes", type=int, default=4, help="vehicles that exchange outbox files with post-1")
    parser.add_argument("--deadline-ms", type=int, help="replaces both deadlines of every class")
    parser.add_argument("--traces", type=Path, nargs=2, default=[], help="two carriers' rates; default: generated")
    parser.add_argument("--bin-directory", type=Path, default=ROOT / "build/release/bin")
    parser.add_argument("--output-directory", type=Path, help="a new directory that keeps the record and the logs")
    parser.add_argument("--duration", type=float, default=1800, help="seconds of faults")
    parser.add_argument("--fault-interval", type=float, default=1.5, help="seconds between the starts of faults")
    parser.add_argument("--faults", nargs="*", choices=FAULT_KINDS, default=FAULT_KINDS)
    modes = parser.add_mutually_exclusive_group()
    modes.add_argument(
        "--power-loss",
        action="store_true",
        help=f"use ext4 on loop devices, and replace each of {', '.join(TMPFS_KINDS)} with a power loss",
    )
    modes.add_argument(
        "--overlap",
        action="store_true",
        help="inject rounds of overlapping faults on both ends of each stream, --fault-interval apart",
    )
    parser.add_argument("--drain-timeout", type=float, default=300, help="seconds to wait for bulk at the end")
    parser.add_argument("--seed", type=int, default=1)
    add_verdict_option(parser)
    arguments = parser.parse_args()
    if os.getpid() != 1:
        if not Path("/dev/net/tun").exists() or subprocess.run([*UNSHARE_COMMAND, "true"]).returncode != 0:
            print("The audit requires root, namespaces and /dev/net/tun.", file=sys.stderr)
            return SKIP_STATUS
        if arguments.output_directory and arguments.output_directory.exists():
            parser.error(f"--output-directory {arguments.output_directory} exists; name a new directory")
        # Every process and mount of the audit ends with the first process of these namespaces.
        with tempfile.TemporaryDirectory(prefix="kestrel-audit-") as temporary_directory:
            options = ["--output-directory", f"{temporary_directory}/record", *sys.argv[1:]]
            return subprocess.run([*UNSHARE_COMMAND, sys.executable, "-B", "-m", "audit.run", *options]).returncode
    os.environ["KESTREL_LAB_NAME"] = f"audit-{uuid.uuid4().hex[:8]}"
    directory = arguments.output_directory.resolve()
    try:
        record_fleet(arguments, directory)
    except AuditError as error:
        print(f"The audit is aborted, and its record is invalid: {error}", file=sys.stderr)
        (directory / "audit.errors").write_text(f"the run was aborted: {error}")
        return AUDIT_ERROR_STATUS
    return report_record(directory, arguments.safety_only)


if __name__ == "__main__":
    sys.exit(main())
