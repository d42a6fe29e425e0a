#!/usr/bin/env python3
"""Promise: a message that is reported as acknowledged was read, and `Kestrel-Expired-Count` gives the number of
expired or purged messages directly before a message.

Trigger: the receiver's operator runs `kestrel bulk purge --inbox --state any --force` on three unread messages. The
sender then reports them as acknowledged, and the reader's next message has no count, so neither application learns of
the loss. A report to either one passes. With --control the application reads the three messages.
"""

from lib.harness import run_command, run_test, start_pair, wait_until
from lib_record import IS_CONTROL, post_message, read_message

MESSAGE_COUNT = 3


def check_purge_reports():
    with start_pair() as (_, sender, receiver):
        message_ids = [post_message(sender, receiver, "orders", b"order") for _ in range(MESSAGE_COUNT)]
        wait_until(
            lambda: sender.get_message_state(receiver, "orders", message_ids[-1])["state"] == "delivered",
            10,
            "delivery",
        )
        read_count = len(receiver.drain_inbox(sender, "orders", 1)) if IS_CONTROL else 0
        run_command(
            *receiver.get_cli_command("bulk", "purge", "--inbox", "--state", "any", "--force", sender.name, "orders")
        )
        post_message(sender, receiver, "orders", b"next order")
        headers, _ = read_message(receiver, sender, "orders")
        wait_until(lambda: sender.get_message_state(receiver, "orders", message_ids[-1]).get("acknowledged"), 5)
        acknowledged_count = sum(
            bool(sender.get_message_state(receiver, "orders", message_id).get("acknowledged"))
            for message_id in message_ids
        )
        reported_count = int(headers.get("Kestrel-Expired-Count", 0))
        return [
            f"{acknowledged_count} messages are reported as acknowledged, "
            f"{read_count} were read, and the next message has "
            f"Kestrel-Expired-Count {reported_count}"
        ] * (acknowledged_count > read_count + reported_count)


run_test(check_purge_reports)
