"""The daemon works as an ordinary user with only the capabilities that the systemd unit grants."""

import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from lab_driver import BIN_DIRECTORY, SOURCE_DIRECTORY, TIMEOUT_S, run_program, run_tests, wait_until

USER_ID = 65534
UNIT_LINES = (SOURCE_DIRECTORY / "packaging/kestrel.service.in").read_text().splitlines()


def list_unit_values(key):
    return [line.removeprefix(f"{key}=") for line in UNIT_LINES if line.startswith(f"{key}=")]


def format_capabilities(key):
    names = " ".join(list_unit_values(key)).lower().split()
    return ",".join(["-all", *(f"+{name.removeprefix('cap_')}" for name in names)])


SETPRIV_COMMAND = [
    "setpriv",
    f"--reuid={USER_ID}",
    f"--regid={USER_ID}",
    "--clear-groups",
    "--no-new-privs",
    f"--bounding-set={format_capabilities('CapabilityBoundingSet')}",
    f"--inh-caps={format_capabilities('AmbientCapabilities')}",
    f"--ambient-caps={format_capabilities('AmbientCapabilities')}",
]


class UnitTest(unittest.TestCase):
    def write_configs(self):
        """Configures the nodes 1 and 2 as peers on the loopback interface."""
        public_keys = {}
        for node in (1, 2):
            key_file = self.root / f"{node}.key"
            key_file.write_text(run_program(BIN_DIRECTORY / "kestrel", "genkey").stdout)
            key_file.chmod(0o600)
            public_keys[node] = run_program("sh", "-c", '"$0" pubkey <"$1"', BIN_DIRECTORY / "kestrel", key_file).stdout
        for node, peer in ((1, 2), (2, 1)):
            (self.root / f"{node}.toml").write_text(
                f'[node]\nname = "node-{node}"\nprivate_key_file = "{node}.key"\naddress = "10.99.{node}.1/32"\n'
                f'interface = "kestrel{node}"\nstate_directory = "{node}.state"\ncontrol_socket = "{node}.sock"\n'
                f'[[link]]\nname = "udp"\ntype = "udp"\ninterface = "lo"\nport = {7470 + node}\n'
                f'[[peer]]\nname = "node-{peer}"\npublic_key = "{public_keys[peer].strip()}"\n'
                f'allowed_ips = "10.99.{peer}.1/32"\n'
                f'paths = [{{ link = "udp", endpoint = "127.0.0.1:{7470 + peer}" }}]\n'
                f'[bulk]\noutbox_directory = "{node}.outbox"\n'
            )

    def start_daemon(self, node, *namespace_command):
        command = [*namespace_command, *SETPRIV_COMMAND, self.root / "kestreld", "--config", self.root / f"{node}.toml"]
        process = self.enterContext(subprocess.Popen(command, umask=int(list_unit_values("UMask")[0], 8)))
        self.addCleanup(process.terminate)
        run_program(BIN_DIRECTORY / "kestrel", "--socket", self.root / f"{node}.sock", "wait", "--timeout", TIMEOUT_S)
        return process

    def test_daemon_sends_file_of_another_user(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.root.chmod(0o755)
        if run_program(*SETPRIV_COMMAND, "test", "-x", self.root, check=False).returncode != 0:
            self.skipTest(f"user {USER_ID} cannot get the unit's capabilities, or cannot enter {self.root}")
        shutil.copy(BIN_DIRECTORY / "kestreld", self.root)
        self.write_configs()
        outbox = self.root / "1.outbox/node-2"
        outbox.mkdir(parents=True)
        for path in (self.root, *self.root.rglob("*")):
            os.chown(path, USER_ID, USER_ID)
        (outbox / "log").write_text("written by root")
        (outbox / "log").chmod(0o644)

        # The mode of /dev/net/tun is 0666 under udev, and may be 0600 without it. The copy is private to the namespace.
        script = (
            'ip link set lo up && mount -t tmpfs tmpfs /dev/net && mknod -m 666 /dev/net/tun c 10 200 && exec "$0" "$@"'
        )
        sender = self.start_daemon(1, "unshare", "--net", "--mount", "sh", "-c", script)
        receiver = self.start_daemon(2, "nsenter", f"--target={sender.pid}", "--net", "--mount")
        wait_until(lambda: not any(outbox.iterdir()), "the file did not leave the outbox")
        self.assertEqual((self.root / "2.state/inbox/node-1/log").read_text(), "written by root")
        for process in (sender, receiver):
            process.terminate()
            self.assertEqual(process.wait(TIMEOUT_S), 0)

    def test_doctor_finds_inbox_that_is_read_only_for_daemon(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.write_configs()
        inbox = self.root / "1.state/inbox"
        inbox.mkdir(parents=True)
        script = 'mount --bind -o ro "$0" "$0" && exec "$@"'
        command = ["unshare", "--net", "--mount", "sh", "-c", script, inbox, BIN_DIRECTORY / "kestreld"]
        process = self.enterContext(subprocess.Popen([*command, "--config", self.root / "1.toml"]))
        self.addCleanup(process.terminate)
        run_program(BIN_DIRECTORY / "kestrel", "--socket", self.root / "1.sock", "wait", "--timeout", TIMEOUT_S)
        output = run_program(BIN_DIRECTORY / "kestrel", "doctor", self.root / "1.toml", check=False).stdout
        self.assertRegex(output, r"failing +directories .*1.state/inbox.* read-only.*\n.*ReadWritePaths")

    def test_commands_need_only_essential_packages(self):
        for command in (*list_unit_values("ExecStartPre"), *list_unit_values("ExecReload")):
            program = command.lstrip("-+").split()[0]
            if program.startswith("@INSTALL_PREFIX@"):
                continue
            package = run_program("dpkg-query", "--search", f"/bin/{program}").stdout.splitlines()[-1].split(":")[0]
            essential = run_program("dpkg-query", "--show", "--showformat=${Essential}", package).stdout
            self.assertEqual(essential, "yes", f"{program} is in the package {package}")

    def test_reload_of_invalid_file_fails_and_raises_alert(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.write_configs()
        config_path = self.root / "1.toml"
        command = ["unshare", "--net", BIN_DIRECTORY / "kestreld", "--config", config_path]
        process = self.enterContext(subprocess.Popen(command))
        self.addCleanup(process.terminate)
        client = [BIN_DIRECTORY / "kestrel", "--socket", self.root / "1.sock"]
        run_program(*client, "wait", "--timeout", TIMEOUT_S)
        config_path.write_text(config_path.read_text() + "unknown_key = 1\n")

        # As in systemd, the first command that fails ends the reload.
        script = " && ".join(line for line in list_unit_values("ExecReload") if not line.startswith("-"))
        script = script.replace("@INSTALL_PREFIX@/bin", str(BIN_DIRECTORY)).replace("${MAINPID}", str(process.pid))
        script = script.replace("/etc/kestrel/kestrel.toml", str(config_path))
        self.assertNotEqual(run_program("sh", "-c", script, check=False).returncode, 0)
        wait_until(
            lambda: "reload was refused" in run_program(*client, "status", "--json", check=False).stdout,
            "the status has no alert for the refused reload",
        )

    def test_reload_changes_owner_as_start_does(self):
        self.assertEqual(list_unit_values("ExecReload")[:1], list_unit_values("ExecStartPre"))


if __name__ == "__main__":
    run_tests()
