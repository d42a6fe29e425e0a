#!/usr/bin/env python3
"""Promise (docs/api.md): `acknowledged` means that "the peer's application has deleted it".

Fault: none. The reader deletes the second of three messages, and gets 204. The sender reports it as not acknowledged
while the first is unread. With --control the reader deletes the first message.
"""

import sys

from lib.harness import run_test, start_pair, wait_until


def test_acknowledgement():
    with start_pair() as (_, sender, receiver):
        ids = [sender.post_message(receiver, "logs", b"record")[1] for _ in range(3)]
        wait_until(lambda: sender.get_message_state(receiver, "logs", ids[2])["state"] == "delivered", 10, "delivery")
        message_id = ids[0 if "--control" in sys.argv else 1]
        assert receiver.send_request("DELETE", f"/v1/inbox/sender/logs/{message_id}")[0] == 204
        is_acknowledged = wait_until(lambda: sender.get_message_state(receiver, "logs", message_id)["acknowledged"], 10)
        print(sender.get_message_state(receiver, "logs", message_id))
        return [] if is_acknowledged else ["expected acknowledged to be true 10 s after the DELETE"]


run_test(test_acknowledgement)
