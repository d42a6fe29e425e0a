#!/usr/bin/env python3
"""docs/files.md, Receive: "Every file from an outbox adds a file". The outbox deletes a file only after that.

Fault: none. A directory is sent with `kestrel send`, and the receiver's user deletes it. To deliver it again, the
sender's user moves the directory into the outbox. The daemon deletes the files and sends nothing, so neither node has
them. With --control the first `kestrel send` is left out.
"""

import os
import shutil
import time

from lib.harness import run_command, run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, list_files, print_log_lines, start_star, write_file

FILE_COUNT = 3


def test_moved_directory():
    with start_star() as (_, sender, receiver):
        outbox, inbox, source = get_outbox(sender, receiver), get_inbox(receiver, sender), sender.disk / "flight-12"
        for index in range(FILE_COUNT):
            write_file(source / f"{index}.log", os.urandom(100_000))
        if not IS_CONTROL:
            run_command(*sender.get_cli_command("send", "--to", receiver.name, "--timeout", 30, source))
            assert len(list_files(inbox)) == FILE_COUNT, "kestrel send did not deliver every file"
            shutil.rmtree(inbox / source.name)
        source.rename(outbox / source.name)
        run_command(*sender.get_cli_command("wait", "--bulk", "--timeout", 30))
        wait_until(lambda: not list_files(outbox), 30, "an empty outbox")
        time.sleep(1)
        print_log_lines(sender, "flight-12")
        received_count = len(list_files(inbox))
        violation = f"the outbox deleted {FILE_COUNT} files, `wait --bulk` exited 0, and the inbox has {received_count}"
        return [violation] * (received_count != FILE_COUNT)


run_test(test_moved_directory)
