"""The self-contained archive works in a root directory that holds nothing else."""

import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from lab_driver import BIN_DIRECTORY, SOURCE_DIRECTORY, TIMEOUT_S, run_program, run_tests, wait_until

PREFIX = "/opt/kestrel"
# Only a cross build has a sysroot.
SYSROOT = os.environ.get("KESTREL_SYSROOT", "")
EMULATOR = "qemu-aarch64" if SYSROOT else None
FLEET = """
link = [{ name = "lte", type = "udp", interface = "wwan0" }]

[[node]]
name = "post-1"
role = "post"
address = "10.99.0.1/16"
links = [{ name = "lte", endpoint = "post.example" }]

[[node]]
name = "engine-7"
role = "crew"
address = "10.99.0.7/16"
links = [{ name = "lte" }]
"""
START_SCRIPT = """
cd "$0" && mkdir -p proc dev/net && mount -t proc proc proc && mount -t tmpfs tmpfs dev/net &&
mknod dev/net/tun c 10 200 && exec chroot . /opt/kestrel/bin/kestreld --config /etc/kestrel/kestrel.toml
"""


class ArchiveTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.archive = cls.directory / "kestrel.tar.gz"
        run_program(SOURCE_DIRECTORY / "packaging/make-archive", BIN_DIRECTORY.parent, cls.archive, SYSROOT)

    def create_root(self):
        root = Path(tempfile.mkdtemp(dir=self.directory))
        run_program("tar", "--extract", "--file", self.archive, "--directory", root)
        return root

    def run_in_root(self, root, program, *arguments):
        """Runs a program of the archive. Paths in `arguments` must be relative to `root`."""
        path = f"{PREFIX}/bin/{program}"
        command = [EMULATOR, "-L", root, f"{root}{path}"] if EMULATOR else ["chroot", root, path]
        return run_program(*command, *arguments, cwd=root)

    def start_node(self, config_directory):
        root = self.create_root()
        shutil.copytree(config_directory, root / "etc/kestrel")
        (root / "etc/hosts").write_text("192.0.2.1 post.example\n")
        process = self.enterContext(subprocess.Popen(["unshare", "--net", "--mount", "sh", "-c", START_SCRIPT, root]))
        self.addCleanup(process.terminate)
        wait_until((root / "run/kestrel/kestrel.sock").exists, f"the daemon of {config_directory.name} did not start")
        return root, process

    def test_daemon_starts(self):
        self.assertRegex(self.run_in_root(self.create_root(), "kestreld", "--version").stdout, r"^kestreld \d+\.")

    def test_lab_simulates_installed_scenario(self):
        scenario = f".{PREFIX}/share/kestrel/scenarios/pair-smoke.toml"
        self.assertIn("PASS", self.run_in_root(self.create_root(), "kestrel-lab", "simulate", scenario).stdout)

    @unittest.skipIf(EMULATOR, "qemu-user lacks socket options that the daemon requires")
    def test_two_nodes_transfer_file(self):
        authority_root = self.create_root()
        (authority_root / "fleet.toml").write_text(FLEET)
        self.run_in_root(authority_root, "kestrel", "fleet", "fleet.toml")
        post_root, post = self.start_node(authority_root / "nodes/post-1")
        vehicle_root, vehicle = self.start_node(authority_root / "nodes/engine-7")
        run_program(
            "ip", "link", "add", "wwan0", "netns", post.pid, "type", "veth", "peer", "wwan0", "netns", vehicle.pid
        )
        for process, address in ((post, "192.0.2.1/24"), (vehicle, "192.0.2.7/24")):
            script = f"ip address add {address} dev wwan0 && ip link set wwan0 up"
            run_program("nsenter", f"--target={process.pid}", "--net", "sh", "-c", script)

        content = os.urandom(1_000_000)
        (vehicle_root / "log").write_bytes(content)
        self.run_in_root(vehicle_root, "kestrel", "wait", "post-1", "--timeout", TIMEOUT_S)
        self.run_in_root(vehicle_root, "kestrel", "send", "--to", "post-1", "log")
        self.assertEqual((post_root / "var/lib/kestrel/inbox/engine-7/log").read_bytes(), content)
        for process in (post, vehicle):
            process.terminate()
            self.assertEqual(process.wait(TIMEOUT_S), 0)


if __name__ == "__main__":
    run_tests()
