"""Audits a fleet of real daemons on this machine: records traffic under faults, then checks the record."""

import argparse
import functools
import os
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
from audit.faults import FAULT_KINDS, FaultInjector, run_lab
from audit.plan import DEFAULT_DEADLINES_MS, Flow, Node, Plan, build_plan, format_rules, save_plan
from audit.record import AuditError, request_stop

AUDIT_ERROR_STATUS = 2
SKIP_STATUS = 77
OVERLAP_READ_PAUSE_S = 3  # Only a snapshot with unacknowledged messages can repeat them.
ROOT = Path(__file__).parent.parent
UNSHARE_COMMAND = ["unshare", "--mount-proc", "--pid", "--fork", "--kill-child"]


def assign_media(flow: Flow, media: list[dict[str, Any]]) -> None:
    """Sorts the media between the ends of flow into fast and slow. Every node is on every medium."""
    includes_post = "post-1" in (flow.sender, flow.receiver)
    for medium in media:
        if medium["type"] == "serial" and not (includes_post and flow.traffic_class == "command"):
            continue
        hop_count = 2 if medium["type"] == "access" and not includes_post else 1
        delay_ms = hop_count * (medium["delay_ms"] + medium.get("jitter_ms", 0))
        if delay_ms <= 0.75 * flow.deadline_ms:
            flow.fast_media.append(medium["name"])
        else:
            flow.slow_media_delay_ms[medium["name"]] = delay_ms


def build_fleet_plan(scenario: dict[str, Any], configs: dict[str, Any], seed: int) -> Plan:
    nodes = {
        name: Node(
            config["node"]["address"][0].split("/")[0],
            [peer["name"] for peer in config["peer"]],
            config["bulk"]["lifetime_s"],
        )
        for name, config in configs.items()
    }
    overrides = {
        name: (keys["deadline_ms"], keys["max_deadline_ms"]) for name, keys in scenario.get("class", {}).items()
    }
    plan = build_plan(nodes, DEFAULT_DEADLINES_MS | overrides, seed)
    for flow in plan.flows:
        assign_media(flow, scenario["medium"])
    return plan


def start_fleet(arguments: argparse.Namespace, directory: Path) -> tuple[dict[str, Any], dict[str, Path]]:
    """Starts the daemons, each with its state on its own tmpfs. Returns their configurations and state directories."""
    state_directories = {}
    for group in tomllib.loads(arguments.scenario.read_text())["group"]:
        for number in range(1, group["count"] + 1):
            node = f"{group['name']}-{number}"
            disk = directory / "disks" / node
            disk.mkdir(parents=True)
            size = "512m" if group["name"] == "post" else "96m"
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", disk], check=True)
            state_directories[node] = disk / "state"
    (directory / "rules.toml").write_text(format_rules())
    run_lab(
        *("up", str(arguments.scenario), "--quiet", f"--seed={arguments.seed}"),
        *("--set", "group.drone.bulk_lifetime_s=15"),  # Shorter than the longest partition, so that messages expire.
        *(f"--output-directory={directory}/nodes", f"--extra-config={directory}/rules.toml"),
    )
    configs = {}
    for node, state_directory in state_directories.items():
        configs[node] = tomllib.loads((directory / "nodes" / node / "kestrel.toml").read_text())
        run_lab("kill", node)
        configured_directory = Path(configs[node]["node"]["state_directory"])
        configured_directory.rename(configured_directory.with_name("unused"))
        state_directory.mkdir(mode=0o700)
        configured_directory.symlink_to(state_directory)
        run_lab("start", node)
    return configs, state_directories


def record_fleet(arguments: argparse.Namespace, directory: Path) -> None:
    try:
        configs, state_directories = start_fleet(arguments, directory)
        plan = build_fleet_plan(tomllib.loads(arguments.scenario.read_text()), configs, arguments.seed)
        if arguments.overlap:
            for stream in plan.streams:
                stream.read_pause_s = OVERLAP_READ_PAUSE_S
        save_plan(plan, directory)
        clients = {}
        for roles in (["receive"], ["send", "bulk"]):
            for node in plan.nodes:
                for role in roles:
                    clients[role, node] = start_client(role, node, directory, ["kestrel-lab", "exec", node])
            time.sleep(3)
        supervise = functools.partial(check_clients, clients, directory)
        injector = FaultInjector(state_directories, directory)
        inject_faults = injector.inject_overlapping_faults if arguments.overlap else injector.inject_faults
        inject_faults(arguments.faults, arguments.duration, arguments.fault_interval, arguments.seed, supervise)
        time.sleep(3)
        request_stop(directory)
        wait_until_drained(plan.streams, directory, arguments.drain_timeout, supervise)
    finally:
        result = subprocess.run(["kestrel-lab", "down"], capture_output=True, text=True)
        if result.returncode != 0:
            (directory / "lab.errors").write_text(f"kestrel-lab down failed: {result.stdout}{result.stderr}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", type=Path, default=ROOT / "scenarios/fleet-smoke.toml", help="nodes and links")
    parser.add_argument("--bin-directory", type=Path, default=ROOT / "build/release/bin")
    parser.add_argument("--output-directory", type=Path, help="a new directory that keeps the record and the logs")
    parser.add_argument("--duration", type=float, default=1800, help="seconds of faults")
    parser.add_argument("--fault-interval", type=float, default=1.5, help="seconds between the starts of faults")
    parser.add_argument("--faults", nargs="*", choices=FAULT_KINDS, default=FAULT_KINDS)
    parser.add_argument(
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
    os.environ["PATH"] = f"{arguments.bin_directory.resolve()}:{os.environ['PATH']}"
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
