"""Creates the configurations of an audit, and changes them on a running daemon."""

import contextlib
import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from audit.api import ApiConnection
from audit.plan import CLASS_PORTS, PORTS_PER_CLASS, Plan, select_group
from audit.record import AuditError, append_event

UNUSED_RULE = '\n[[rule]]\nclass = "voice"\nprotocol = "udp"\nports = "20000"\n'
INVALID_TABLE = "\n[unknown_table]\n"
RELOAD_TIME_S = 0.5
START_TIMEOUT_S = 60


def run_command(*command: str | Path) -> str:
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        raise AuditError(f"{' '.join(map(str, command))} exited with {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def format_table(name: str, fields: dict[str, Any]) -> str:
    return f"[[{name}]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items())


def format_fleet_file(plan: Plan, settings: dict[str, dict[str, Any]]) -> str:
    """Omits the guests, of which no configuration knows."""
    text, guests = "", select_group(plan.nodes, "guest")
    for name in (name for name in plan.nodes if name not in guests):
        fields = {key: value for key, value in settings[name].items() if key != "links"}
        fields |= {"name": name, "address": f"{plan.nodes[name].address}/16"}
        fields["peers"] = [peer for peer in plan.nodes[name].peers if peer not in guests]
        if plan.nodes[name].role:
            fields["role"] = plan.nodes[name].role
        if groups := {flow.group_address for flow in plan.flows if flow.receiver == name} - {""}:
            fields["groups"] = sorted(groups)
        text += format_table("node", fields)
        text += "".join(format_table("node.links", link) for link in settings[name]["links"])
    return text + format_classes(plan)


def format_classes(plan: Plan) -> str:
    text = ""
    for name, port in CLASS_PORTS.items():
        text += format_table(
            "rule", {"class": name, "protocol": "udp", "ports": f"{port}-{port + PORTS_PER_CLASS - 1}"}
        )
    for name, flow in {flow.traffic_class: flow for flow in plan.flows if flow.deadline_ms}.items():
        text += f"[class.{name}]\ndeadline_ms = {flow.deadline_ms}\nmax_deadline_ms = {flow.max_deadline_ms}\n"
    return text


def create_fleet(plan: Plan, settings: dict[str, dict[str, Any]], directory: Path) -> None:
    """Writes nodes/NODE into directory.

    settings holds each node's further keys of the fleet file, links included.
    """
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "fleet.toml").write_text(format_fleet_file(plan, settings))
    run_command("kestrel", "fleet", directory / "fleet.toml")
    for name, node in plan.nodes.items():
        if node.role != "guest":
            with (directory / "nodes" / name / "kestrel.toml").open("a") as file:
                file.write(f'\n[bulk]\nlifetime_s = {node.lifetime_s}\ninbox_directory = "{node.inbox_directory}"\n')
                if any(transfer.uses_outbox and transfer.sender == name for transfer in plan.transfers):
                    file.write(f'outbox_directory = "{node.outbox_directory}"\n')


def build_read_error_library(directory: Path) -> None:
    directory.mkdir(parents=True)
    source = Path(__file__).with_name("read_errors.c")
    run_command("cc", "-O2", "-shared", "-fPIC", "-o", directory / "read_errors.so", source)


class NodeOperator:
    """Acts on one running daemon. A stopped daemon is left unchanged."""

    def __init__(self, node: str, record_directory: Path, config: Path, socket_path: str):
        self.log_path = record_directory / f"{node}.injected"
        self.config = config
        self.socket_path = socket_path

    def open_connection(self) -> contextlib.closing[ApiConnection]:
        return contextlib.closing(ApiConnection(self.log_path, self.socket_path))

    def replace_config(self, text: str) -> None:
        self.config.with_suffix(".new").write_text(text)
        self.config.with_suffix(".new").replace(self.config)

    def prepare_reboot(self) -> None:
        """The next daemon gets a new monotonic clock from the wrapper of audit.run, and finds /run erased."""
        self.config.with_name("time_namespace.mounted").unlink()
        self.config.with_name("time_namespace").unlink()
        Path(f"{self.socket_path}.commit").unlink(missing_ok=True)

    def wait_for_time_namespace(self) -> None:
        """`kestrel-lab start` does not wait, and a kill before the wrapper's mount would be an unrecorded reboot."""
        path, deadline = self.config.with_name("time_namespace.mounted"), time.monotonic() + START_TIMEOUT_S
        while not path.exists():
            if time.monotonic() > deadline:
                raise AuditError(f"{path} is missing {START_TIMEOUT_S} s after the daemon's start")
            time.sleep(0.005)

    def reload_config(self) -> None:
        """Reloads an invalid file, and then one with a rule added or removed. Neither may disturb any traffic."""
        text = self.config.read_text()
        changed_text = text.removesuffix(UNUSED_RULE) if text.endswith(UNUSED_RULE) else text + UNUSED_RULE
        with self.open_connection() as api:
            if api.call_api("GET", "/v1/status").status == 200 and api.process_id:
                for new_text in (text + INVALID_TABLE, changed_text):
                    self.replace_config(new_text)
                    os.kill(api.process_id, signal.SIGHUP)
                    time.sleep(RELOAD_TIME_S)

    @contextlib.contextmanager
    def inject_read_errors(self, generator: random.Random) -> Iterator[None]:
        path = self.config.with_name("read_errors")
        path.write_bytes(bytes([generator.choice((2, 20, 100))]))
        try:
            yield
        finally:
            append_event(self.log_path, kind="failed_reads", count=path.stat().st_size - 1)
            path.unlink()
