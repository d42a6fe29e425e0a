"""kestrel send and the outbox directory, with real daemons at 30% loss."""

import json
import os
import shutil
import signal
import socket
import tempfile
import unittest
from pathlib import Path

from file_benchmark import measure_transfer
from file_fleet import RECEIVER, SENDER, FileFleet, compute_hash, compute_tree_hashes, write_random_file
from lab_driver import BIN_DIRECTORY, run_program, run_tests, wait_until


def wait_for_partial_file(fleet):
    partials = fleet.inbox.parent / ".kestrel" / SENDER
    wait_until(lambda: any(path.stat().st_size > 1e6 for path in partials.glob("*")), "the transfer did not start")


class FileFaultTest(unittest.TestCase):
    def test_kills_and_an_outage(self):
        """measure_transfer raises unless the file arrives once and identical."""
        self.assertGreater(measure_transfer(120_000_000, has_faults=True, outage_s=6)["goodput_kbit"], 0)


class SendCommandTest(unittest.TestCase):
    def test_directory_larger_than_the_store_with_a_wipe(self):
        with FileFleet(store_bytes=8_000_000) as fleet:
            source = fleet.files / "source"
            write_random_file(source / "flight 1/video.bin", 12_000_000)
            process, _ = fleet.start_send(source / "flight 1")
            wait_for_partial_file(fleet)
            fleet.restart_daemon(RECEIVER, "--wipe")
            self.assertEqual(process.wait(), 0)
            self.assertEqual(compute_tree_hashes(fleet.inbox), compute_tree_hashes(source))

    def test_repetition_compression_and_errors(self):
        with FileFleet() as fleet:
            log = fleet.files / "a.log"
            log.write_text("".join(f"sample {index}: nominal\n" for index in range(100_000)))
            self.assertLess(fleet.send_files(log)["posted_bytes"], log.stat().st_size / 5)
            (fleet.inbox / "a.log").unlink()
            self.assertEqual(fleet.send_files(log)["already_delivered_count"], 1)
            self.assertEqual(compute_tree_hashes(fleet.inbox), {})
            fleet.send_files("--again", log)
            self.assertEqual(compute_tree_hashes(fleet.inbox), {"a.log": compute_hash(log)})

            fleet.send_files("/proc/version")
            self.assertEqual((fleet.inbox / "version").read_text(), Path("/proc/version").read_text())

            fleet.set_links("cut")
            for arguments, expected_error in (
                (("--to", "nobody", log), "nobody"),
                (("--to", RECEIVER, fleet.files / "missing"), "No such file"),
                (("--to", RECEIVER, "--timeout", "0.2", log), "run the command again"),
            ):
                result = fleet.run_command("exec", SENDER, "kestrel", "send", *arguments, check=False)
                self.assertEqual(result.returncode, 1)
                self.assertIn(expected_error, result.stderr)

    def test_timeout_ends_a_blocked_command(self):
        with tempfile.TemporaryDirectory() as directory, socket.socket(socket.AF_UNIX) as silent_server:
            silent_server.bind(f"{directory}/socket")
            silent_server.listen()
            arguments = ("--socket", f"{directory}/socket", "send", "--to", RECEIVER, "--timeout", "0.01", __file__)
            result = run_program(BIN_DIRECTORY / "kestrel", *arguments, check=False)
            self.assertEqual(result.returncode, 1)
            self.assertIn("did not finish in 0.01 s", result.stderr)

    def test_changed_file(self):
        with FileFleet() as fleet:
            path = fleet.files / "growing.bin"
            write_random_file(path, 200_000_000)
            process, events = fleet.start_send(path)
            wait_for_partial_file(fleet)
            with path.open("ab") as file:
                file.write(b"more")
            self.assertEqual([event["state"] for event in events if event["event"] == "file"], ["changed"])
            self.assertEqual(process.wait(), 1)
            self.assertEqual(compute_tree_hashes(fleet.inbox), {})


class OutboxTest(unittest.TestCase):
    def enable_outbox(self, fleet):
        config = fleet.config_paths[SENDER]
        outbox = fleet.files / "outbox"
        config.write_text(config.read_text().replace("[bulk]", f"[bulk]\noutbox_directory = {json.dumps(str(outbox))}"))
        os.kill(fleet.get_daemon_pid(SENDER), signal.SIGHUP)
        wait_until(outbox.exists, "the reload did not create the outbox")
        (outbox / RECEIVER).mkdir()
        return outbox / RECEIVER

    def test_files_survive_kills_and_a_wipe(self):
        with FileFleet() as fleet:
            outbox, source = self.enable_outbox(fleet), fleet.files / "source"
            write_random_file(source / "video/large.bin", 20_000_000)
            for index in range(5000):
                write_random_file(source / f"logs/{index % 3}/{index}", index % 100, index)
            expected_hashes = compute_tree_hashes(source)

            (source / "video").rename(outbox / "video")
            wait_for_partial_file(fleet)
            fleet.restart_daemon(RECEIVER, "--wipe")
            (source / "logs").rename(outbox / "logs")
            wait_until((fleet.inbox / "logs").exists, "no small file arrived")
            fleet.restart_daemon(SENDER)
            fleet.restart_daemon(RECEIVER)
            wait_until(lambda: not any(names for _, _, names in os.walk(outbox)), "the outbox did not drain")
            self.assertEqual(compute_tree_hashes(fleet.inbox), expected_hashes)

    def test_sent_file_arrives_again_after_a_wipe_and_then_expires(self):
        with FileFleet() as fleet:
            outbox = self.enable_outbox(fleet)
            (outbox / "a.log").write_text("first")
            wait_until(lambda: not any(outbox.iterdir()), "the file was not sent")
            self.assertEqual(fleet.read_file_status(SENDER)["kept_count"], 1)
            fleet.restart_daemon(RECEIVER, "--wipe")
            wait_until(lambda: fleet.read_file_status(RECEIVER)["possible_repeats"] == {SENDER: 1}, "no file arrived")
            self.assertEqual((fleet.inbox / "a.log").read_text(), "first")

            config = fleet.config_paths[SENDER]
            config.write_text(config.read_text().replace("[bulk]", "[bulk]\nkeep_sent_s = 1"))
            os.kill(fleet.get_daemon_pid(SENDER), signal.SIGHUP)
            wait_until(lambda: list(outbox.parent.iterdir()) == [outbox], "the kept file was not deleted")

    def test_wait_covers_the_outbox_and_a_command(self):
        with FileFleet() as fleet:
            outbox, path = self.enable_outbox(fleet), fleet.files / "sent.bin"
            wait_arguments = ("exec", SENDER, "kestrel", "wait", "--bulk", "--timeout", "120")
            fleet.run_command(*wait_arguments)
            write_random_file(outbox / "moved.bin", 1_000_000)
            fleet.run_command(*wait_arguments)
            self.assertEqual(list(outbox.iterdir()), [])
            self.assertEqual(list(compute_tree_hashes(fleet.inbox)), ["moved.bin"])

            write_random_file(path, 1_000_000)
            fleet.set_links("cut")
            process, events = fleet.start_send(path)
            next(events)
            self.assertEqual(fleet.run_command(*wait_arguments[:-1], "1", check=False).returncode, 1)
            fleet.set_links("restore")
            fleet.run_command(*wait_arguments)
            self.assertEqual(compute_hash(fleet.inbox / path.name), compute_hash(path))
            self.assertEqual(process.wait(), 0)

    def test_equal_lines_that_are_appended_all_arrive(self):
        with FileFleet() as fleet:
            path = self.enable_outbox(fleet) / "events.log"
            for _ in range(3):
                with path.open("a") as file:
                    print("water drop", file=file, flush=True)
                    os.utime(path, (0, 0))
                wait_until(lambda: not path.exists(), "the file was not sent")
            self.assertEqual([entry.read_text() for entry in fleet.inbox.iterdir()], ["water drop\n"] * 3)

    def test_leaves_unfinished_and_private_files(self):
        with FileFleet() as fleet:
            outbox, secret = self.enable_outbox(fleet), fleet.files / "secret"
            outbox.chmod(0o777)
            secret.write_text("secret")
            secret.chmod(0o600)
            (outbox / "symbolic").symlink_to(secret)
            (outbox / "hard").hardlink_to(secret)
            (outbox / ".hidden").write_text("hidden")
            with (outbox / "open").open("w") as file:
                print("first", file=file, flush=True)
                (outbox / "closed").write_text("closed")
                wait_until(lambda: not (outbox / "closed").exists(), "the closed file was not sent")
                print("second", file=file)
            wait_until(lambda: not (outbox / "open").exists(), "the file was not sent after its close")
            received = {path.name: path.read_text() for path in fleet.inbox.iterdir()}
            self.assertEqual(received, {"closed": "closed", "open": "first\nsecond\n"})

            wait_until(lambda: not any(outbox.glob(".kestrel-sent-*")), "the sent files were not deleted")
            shutil.rmtree(outbox.parent)
            write_random_file(outbox / "later", 10)
            wait_until((fleet.inbox / "later").exists, "the recreated outbox was not watched")


if __name__ == "__main__":
    run_tests()
