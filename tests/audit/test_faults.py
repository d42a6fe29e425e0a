"""Faults have their stated effect when they overlap, and a failure of the audit itself ends the run at once."""

import os
import random
import shutil
import subprocess
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path
from unittest import mock

from audit.client import check_clients
from audit.faults import FAULT_GROUPS, FAULT_KINDS, Disk, FaultInjector, draw_round
from audit.loop_disk import create_loop_disk, drop_unsynced_writes
from audit.plan import Node, Plan
from audit.record import AuditError

DURATION_S = 86400  # The test times out unless the error ends the run.


class AbortTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(mock.patch("audit.faults.run_lab"))
        self.enterContext(mock.patch("audit.link_faults.run_lab"))

    def build_injector(self, *nodes: str) -> FaultInjector:
        plan = Plan({node: Node("10.99.0.1") for node in nodes}, media=[{"name": "lte", "rate_kbit": 20000}])
        return FaultInjector(plan, dict.fromkeys(nodes, self.directory / "missing"), {}, self.directory, [])

    def inject_faults(self, kinds: list[str], check: Callable[[], None]) -> None:
        injector = self.build_injector("drone-1")
        injector.inject_faults(kinds, DURATION_S, 0.01, 1, check)

    def test_failed_fault_aborts_run(self) -> None:
        with self.assertRaisesRegex(AuditError, "fault rollback on drone-1 failed: .*missing"):
            self.inject_faults(["rollback"], lambda: None)

    def test_failed_overlapping_fault_aborts_run(self) -> None:
        injector = self.build_injector("drone-1", "post-1")
        with self.assertRaisesRegex(AuditError, "fault rollback.* failed: .*missing"):
            injector.inject_overlapping_faults(["rollback", "partition"], DURATION_S, 0.01, 1, lambda: None)

    def test_client_that_prints_aborts_run(self) -> None:
        (self.directory / "drone-1.errors").write_text("Traceback")
        clients = {("bulk", "drone-1"): mock.Mock(poll=lambda: None)}
        with self.assertRaisesRegex(AuditError, "drone-1 printed: Traceback"):
            self.inject_faults(["pause"], lambda: check_clients(clients, self.directory))

    def test_client_that_fails_silently_aborts_run(self) -> None:
        (self.directory / "drone-1.errors").touch()
        with subprocess.Popen(["false"]) as process, self.assertRaisesRegex(AuditError, "send client .* exited with 1"):
            self.inject_faults(["pause"], lambda: check_clients({("send", "drone-1"): process}, self.directory))


class DiskTest(unittest.TestCase):
    def setUp(self) -> None:
        self.disk = Disk(Path(self.enterContext(tempfile.TemporaryDirectory())))
        command = ["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", self.disk.mount_point]
        if subprocess.run(command, capture_output=True).returncode != 0:
            self.skipTest("mounting a tmpfs requires root")
        self.addCleanup(subprocess.run, ["umount", self.disk.mount_point], check=True)

    def replace_store(self, size_bytes: int) -> int:
        """Returns the free bytes afterwards."""
        directory = self.disk.mount_point / "state"
        directory.mkdir(exist_ok=True)
        with self.disk.replace_directory(directory):
            directory.mkdir()
            (directory / "store").write_bytes(bytes(size_bytes))
        return shutil.disk_usage(self.disk.mount_point).free

    def test_full_disk_accepts_snapshot_and_stays_full(self) -> None:
        with self.disk.open_filler():
            self.disk.allocate_free_space()
            self.assertEqual(self.replace_store(768 << 10), 0)
            self.assertEqual(self.replace_store(256 << 10), 0)
        self.assertEqual(self.replace_store(256 << 10), 768 << 10)


class LoopDiskTest(unittest.TestCase):
    def test_power_loss_keeps_only_synced_writes(self) -> None:
        mount_point = Path(self.enterContext(tempfile.TemporaryDirectory())) / "disk"
        mount_point.mkdir()
        try:
            create_loop_disk(mount_point, 16)
        except (AuditError, FileNotFoundError) as error:
            self.skipTest(f"a loop disk requires root and mkfs.ext4: {error}")
        self.addCleanup(subprocess.run, ["umount", mount_point], check=True)
        with (mount_point / "store").open("wb", buffering=0) as file:
            file.write(b"synced")
            os.fsync(file.fileno())
            file.write(b" and unsynced")
        drop_unsynced_writes(mount_point)
        self.assertEqual((mount_point / "store").read_bytes(), b"synced")


class RoundTest(unittest.TestCase):
    def draw_kinds(self, kinds: list[str], seed: int) -> set[tuple[str, str]]:
        schedule = draw_round(["post-1", "drone-1"], kinds, random.Random(seed))
        return {(node, fault.kind) for (node, _), faults in schedule.items() for fault in faults}

    def test_one_end_loses_its_disk_and_both_ends_get_every_kind(self) -> None:
        rounds = [self.draw_kinds(list(FAULT_KINDS), seed) for seed in range(200)]
        for faults in rounds:
            self.assertTrue({kind for _, kind in faults} & {"wipe", "rollback"}, faults)
        self.assertEqual(len(set.union(*rounds)), 2 * sum(len(group.kinds) for group in FAULT_GROUPS.values()))

    def test_only_selected_kinds_are_drawn(self) -> None:
        self.assertEqual({kind for seed in range(20) for _, kind in self.draw_kinds(["pause"], seed)}, {"pause"})
