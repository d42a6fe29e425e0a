"""Lets a guest join with only a certificate, revokes it at one node, and replaces it with a spare of the same name."""

import json
import random
import subprocess
import threading
import time
from typing import Any

from audit.faults import FaultInjector, kill_daemon
from audit.fleet import format_classes, format_table, run_command
from audit.link_faults import run_lab
from audit.plan import GROUP_ADDRESSES, select_group
from audit.record import SECOND, Fault, append_event, append_fault
from audit.redirect import derive_public_key

PHASE_RANGE_S = (8, 14)  # Of a membership, and of the time for which a revoked guest keeps running.
GRACE_TIME = 4 * SECOND  # With the checker's SETTLE_TIME, the 5 s that a join may take.
APPLY_TIMEOUT_S = 2
authority_lock = threading.Lock()


class GuestOperator:
    def __init__(self, guest: str, injector: FaultInjector, settings: dict[str, Any], seed: int) -> None:
        self.guest = guest
        self.injector = injector
        self.generator = random.Random(f"{guest}.{seed}")
        self.directory = injector.record_directory
        self.authority_directory = self.directory / "fleet/nodes/ca"
        self.operator = injector.operators[guest]
        self.address = f"{injector.plan.nodes[guest].address}/16"
        self.exclusion_start = 0  # Since when the guest's flows need not arrive.
        fields = {key: value for key, value in settings.items() if key != "links"}
        fields |= {"name": guest, "address": self.address, "private_key_file": "guest.key"}
        fields |= {"certificate_file": "guest.crt", "authority_files": [str(self.authority_directory / "ca.crt")]}
        fields["groups"] = sorted(GROUP_ADDRESSES.values())
        link = next(link for link in settings["links"] if link["name"] == "mesh")
        self.operator.replace_config(
            "[node]\n"
            + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items())
            + format_table("link", {key: value for key, value in link.items() if key != "endpoint"})
            + format_classes(injector.plan)
        )

    def run_authority(self, *arguments: str) -> str:
        with authority_lock:
            return run_command("kestrel", "ca", *arguments, f"--directory={self.authority_directory}")

    def start_daemon(self) -> None:
        """Starts the guest with a new key and its certificate."""
        private_key, key_path = run_command("kestrel", "genkey"), self.operator.config.with_name("guest.key")
        key_path.touch(mode=0o600)
        key_path.write_text(private_key)
        options = (f"--name={self.guest}", f"--address={self.address}", "--role=guest")
        certificate = self.run_authority("sign", *options, f"--public-key={derive_public_key(private_key)}")
        key_path.with_suffix(".crt").write_text(certificate)
        start = time.monotonic_ns()
        run_lab("start", self.guest)
        end = time.monotonic_ns()
        append_event(self.directory / "membership.events", operation="join", guest=self.guest, start=start, end=end)
        self.operator.wait_for_time_namespace()
        append_fault(self.directory, Fault("revoked", self.guest, self.exclusion_start, end + GRACE_TIME))

    def revoke_guest(self) -> None:
        """Applies the revocation at the first of some randomly drawn vehicles that accepts it."""
        self.exclusion_start = time.monotonic_ns()
        path = self.operator.config.with_name("revocation")
        with authority_lock:  # Makes the order of the recorded revocations that of the policies.
            path.write_text(
                run_command("kestrel", "ca", "revoke", f"--directory={self.authority_directory}", self.guest)
            )
            while not self.apply_policy(
                node := self.generator.choice(select_group(self.injector.plan.nodes, "vehicle"))
            ):
                self.injector.wait_or_abort(0.1)
            fields = {"guest": self.guest, "node": node, "start": self.exclusion_start, "end": time.monotonic_ns()}
            append_event(self.directory / "membership.events", operation="revoke", **fields)

    def apply_policy(self, node: str) -> bool:
        path, socket_path = self.operator.config.with_name("revocation"), self.injector.operators[node].socket_path
        try:
            command = ["kestrel", "--socket", socket_path, "policy", "apply", str(path)]
            return subprocess.run(command, capture_output=True, timeout=APPLY_TIMEOUT_S).returncode == 0
        except subprocess.TimeoutExpired:  # The daemon is paused.
            return False

    def cycle_membership(self, end_time: float) -> None:
        state_directory = self.injector.state_directories[self.guest]
        while time.monotonic() + 2 * PHASE_RANGE_S[1] < end_time:
            self.injector.wait_or_abort(self.generator.uniform(*PHASE_RANGE_S))
            self.revoke_guest()
            self.injector.wait_or_abort(self.generator.uniform(*PHASE_RANGE_S))
            with self.injector.record_fault("wipe", self.guest):
                kill_daemon(self.guest, state_directory)
                with self.injector.disks[self.guest].replace_directory(state_directory):
                    state_directory.mkdir(mode=0o700)
                self.operator.prepare_reboot()
                self.start_daemon()
