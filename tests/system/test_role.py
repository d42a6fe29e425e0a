"""Messages and files for the role `post`, with real daemons, while one of two posts is killed."""

import concurrent.futures
import json
import os
import signal
import subprocess
import unittest

from file_fleet import compute_hash, compute_tree_hashes, write_random_file
from lab_driver import run_tests, wait_until
from role_fleet import POSTS, SENDER, RoleFleet

MESSAGE_COUNT = 60
READ_COUNT = 10


def make_body(index):
    return f"{index:08}".encode() * 4000


def is_marked(path):
    return "user.kestrel.possible_repeat" in os.listxattr(path)


class RoleTest(unittest.TestCase):
    def post_message(self, fleet, index):
        status, _, body = fleet.send_request(SENDER, "POST", "/v1/outbox/post/log", make_body(index))
        self.assertEqual(status, 201, body)
        return json.loads(body)["id"]

    def test_uploads_survive_a_post(self):
        with RoleFleet() as fleet, concurrent.futures.ThreadPoolExecutor() as executor:
            config = fleet.get_config_path(SENDER)
            outbox, source = fleet.files / "outbox", fleet.files / "source"
            (outbox / "post").mkdir(parents=True)
            config.write_text(config.read_text().replace("[bulk]", f'[bulk]\noutbox_directory = "{outbox}"'))
            os.kill(fleet.get_daemon_pid(SENDER), signal.SIGHUP)
            fleet.run_command("exec", SENDER, "kestrel", "wait", "--all", "--timeout", "120")
            first_post, second_post = POSTS
            first_inbox, second_inbox = map(fleet.get_inbox, POSTS)

            ids = [self.post_message(fleet, index) for index in range(2 * READ_COUNT)]
            for index in range(READ_COUNT):
                self.assertEqual(fleet.consume_message(first_post), (ids[index], make_body(index), False))
            wait_until(lambda: fleet.get_message_state(ids[READ_COUNT - 1])["acknowledged"], "no acknowledgement")
            wait_until(lambda: fleet.get_message_state(ids[-1])["state"] == "delivered", "no delivery")
            for name in ("read", "unread"):
                (outbox / "post" / name).write_text(name)
            wait_until(lambda: fleet.read_file_status(SENDER)["kept_count"] == 2, "the files were not kept")
            (first_inbox / "read").unlink()
            wait_until(lambda: fleet.read_file_status(SENDER)["kept_count"] == 1, "the read file is still kept")

            write_random_file(source / "small", 1000)
            write_random_file(source / "large", 5_000_000)
            command = ("exec", SENDER, "kestrel", "send", "--json", "--to", "post", source / "small", source / "large")
            process = fleet.start_command(*command, stdout=subprocess.PIPE)
            events = map(json.loads, process.stdout)
            next(event for event in events if event["event"] == "file")
            later_ids = executor.submit(
                lambda: [self.post_message(fleet, index) for index in range(len(ids), MESSAGE_COUNT)]
            )
            fleet.run_command("kill", first_post)
            self.assertFalse((first_inbox / "large").exists())

            ids += later_ids.result()
            for index in range(READ_COUNT, MESSAGE_COUNT):
                message_id, body, is_possible_repeat = fleet.consume_message(second_post)
                self.assertEqual((message_id, body), (ids[index], make_body(index)))
                self.assertTrue(is_possible_repeat or index >= 2 * READ_COUNT)
            last_id = self.post_message(fleet, MESSAGE_COUNT)
            self.assertEqual(fleet.consume_message(second_post), (last_id, make_body(MESSAGE_COUNT), False))

            *_, summary = events
            self.assertEqual((process.wait(), summary["delivered_count"]), (0, 2))
            fleet.run_command("exec", SENDER, "kestrel", "wait", "--bulk", "--timeout", "120", "post")
            wait_until((second_inbox / "unread").exists, "the unread file did not reach the second post")
            expected_hashes = {**compute_tree_hashes(source), "unread": compute_hash(first_inbox / "unread")}
            self.assertEqual(compute_tree_hashes(second_inbox), expected_hashes)
            self.assertTrue(is_marked(second_inbox / "small") and is_marked(second_inbox / "unread"))


if __name__ == "__main__":
    run_tests()
