"""The installed tree is complete and works away from the checkout."""

import tempfile
import unittest
from pathlib import Path

from lab_driver import BIN_DIRECTORY, run_program, run_tests


class InstallTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.prefix = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        run_program("cmake", "--install", BIN_DIRECTORY.parent, "--prefix", cls.prefix)

    def test_installed_lab_starts_main_fleet(self):
        lab = self.prefix / "bin/kestrel-lab"
        name = ("--name", f"test-{self.prefix.name}".replace("_", "-"))
        run_program(lab, "up", self.prefix / "share/kestrel/scenarios/fleet-smoke.toml", *name, cwd="/")
        self.addCleanup(run_program, lab, "down", *name)
        run_program(lab, "exec", *name, "drone-1", "ping", "-c1", "-w120", "post-1")

    def test_example_configuration_is_valid(self):
        kestrel = self.prefix / "bin/kestrel"
        key_file, config_file = self.prefix / "private.key", self.prefix / "kestrel.toml"
        key_file.touch(mode=0o600)
        key_file.write_text(run_program(kestrel, "genkey").stdout)
        example = (self.prefix / "share/kestrel/kestrel.example.toml").read_text()
        config_file.write_text(example.replace("/etc/kestrel/private.key", str(key_file)))
        run_program(kestrel, "check", config_file)

    def test_completion_is_registered(self):
        script = self.prefix / "share/bash-completion/completions/kestrel"
        self.assertIn("kestrel", run_program("bash", "-c", 'source "$0" && complete -p kestrel', script).stdout)

    def test_unit_names_installed_daemon(self):
        unit = (self.prefix / "lib/systemd/system/kestrel.service").read_text()
        self.assertIn(f"ExecStart={self.prefix}/bin/kestreld ", unit)

    def test_interface_unit_precedes_network_and_daemon(self):
        units = self.prefix / "lib/systemd/system"
        self.assertIn("\nWants=kestrel-interface.service\n", (units / "kestrel.service").read_text())
        unit = (units / "kestrel-interface.service").read_text()
        self.assertIn("\nBefore=network-pre.target\n", unit)
        self.assertIn(f"ExecStart={self.prefix}/bin/kestreld ", unit)


if __name__ == "__main__":
    run_tests()
