#!/usr/bin/env python3
"""Unacknowledged messages and kept files are sent again to a peer with an empty disk.

In a cellular fleet of more than idle_peers nodes, engine-8 has five unread messages and a file from engine-7. It is
wiped and returns with another link address, and the daemon of engine-7 restarts. Both connect to the post. All data
must arrive again within 60 s. --control leaves the restart out.
"""

import signal

from lib_certified_store import IS_CONTROL, run_case, start_cellular_fleet, wait_until
from lib_operator import require

MESSAGE_COUNT, TIMEOUT_S = 5, 60


def run_scenario(fleet):
    post, sender, receiver = start_cellular_fleet(fleet)
    for index in range(MESSAGE_COUNT):
        sender.post_message(receiver.name, "orders", b"%d" % index)
    sender.add_outbox_file(receiver.name, "map", b"map")
    require(wait_until(lambda: sender.get_bulk_counts()["delivered"] == MESSAGE_COUNT, 20), "no delivery")
    require(wait_until(lambda: sender.get_json("/v1/files")["kept_count"] == 1, 20), "the file is not kept")
    receiver.stop_daemon(signal.SIGKILL)
    receiver.wipe_disk()
    receiver.set_host_address(50)
    if not IS_CONTROL:
        sender.stop_daemon()
        sender.start_daemon()
    receiver.start_daemon()
    for node in (sender, receiver):
        node.wait_for_peers(post)

    def get_received_counts():
        return receiver.get_bulk_counts()["inbox"], len(receiver.list_inbox_files(sender.name))

    if wait_until(lambda: get_received_counts() == (MESSAGE_COUNT, 1), TIMEOUT_S, 0.5):
        return []
    return [
        f"(messages, files) at the receiver are {get_received_counts()} after {TIMEOUT_S} s; the sender reports "
        f"{sender.get_bulk_counts()} and the contact {sender.get_json(f'/v1/peers/{receiver.name}')['contact']}"
    ]


run_case(run_scenario)
