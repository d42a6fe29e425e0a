#!/usr/bin/env python3
"""Promise: `acknowledged` means that the peer's application deleted the message, and Kestrel-Expired-Count gives
the number of expired or purged messages directly before a message.

Fault: an inbox purge is recorded as an acknowledgement. The sender reports unread messages as acknowledged, and the
reader's next message has no marker. Markers that the purged messages carried are dropped too.
With --control the sender purges the messages before they are sent.
"""

import subprocess
import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, get_message_count, post_confirmed, start_star

MESSAGE_COUNT = 5


def test_inbox_purge():
    with start_star() as (fleet, [sender], receiver):
        if IS_CONTROL:
            receiver.kill_daemon()
        ids = [post_confirmed(sender, receiver, "logs", b"unread") for _ in range(MESSAGE_COUNT)]
        if IS_CONTROL:
            command = sender.get_cli_command("bulk", "purge", "--state", "any", "--force")
        else:
            wait_until(lambda: get_message_count(sender, "delivered") == MESSAGE_COUNT, 10, "delivery")
            command = receiver.get_cli_command("bulk", "purge", "--inbox", "--state", "any", "--force")
        subprocess.run(command, check=True)
        if IS_CONTROL:
            receiver.start_daemon()
        post_confirmed(sender, receiver, "logs", b"next")
        [(_, _, headers)] = receiver.drain_inbox(sender, "logs", timeout_s=4)
        time.sleep(1)
        states = [sender.get_message_state(receiver, "logs", message_id) for message_id in ids]
        acknowledged_count = sum(bool(state.get("acknowledged")) for state in states)
        is_marked = "Kestrel-Expired-Count" in headers or "Kestrel-Gap" in headers
        if acknowledged_count == 0 or is_marked:
            return []
        return [
            f"{acknowledged_count} messages that nobody read are reported as acknowledged, and the next message has "
            f"no Kestrel-Expired-Count"
        ]


run_test(test_inbox_purge)
