#!/usr/bin/env python3
"""Promise: `Kestrel-Gap` marks a sender that lost its store, so earlier messages may be missing.

Fault: a sender uses 300 stream names, and its daemon is restarted with SIGTERM during a link outage. No disk is lost,
and every message arrives once. The streams whose epochs the sender evicted during the outage are then marked with
`Kestrel-Gap`. With --control the daemon is not restarted.
"""

import time

from lib.harness import run_test, start_pair
from lib_record import IS_CONTROL, post_message, read_message, stop_daemon, wait_for_empty_store

OLD_STREAMS = [f"sensor-{index}" for index in range(299)]


def check_gap_headers():
    with start_pair() as (fleet, sender, receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        for stream in OLD_STREAMS:
            post_message(sender, receiver, stream, b"first")
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        for stream in OLD_STREAMS:
            read_message(receiver, sender, stream)
        wait_for_empty_store(sender)

        fleet.set_link("mesh", sender, receiver, is_cut=True)
        post_message(sender, receiver, "sensor-new", b"first")
        time.sleep(1)
        if not IS_CONTROL:
            assert stop_daemon(sender) == 0 and sender.start_daemon()
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        read_message(receiver, sender, "sensor-new")

        for stream in OLD_STREAMS:
            post_message(sender, receiver, stream, b"second")
        results = {stream: read_message(receiver, sender, stream) for stream in OLD_STREAMS}
        assert all(payload == b"second" for _, payload in results.values())
        marked_streams = [stream for stream, (headers, _) in results.items() if "Kestrel-Gap" in headers]
        return [
            f"{len(marked_streams)} of {len(results)} streams have Kestrel-Gap, although no store was lost and no "
            f"message is missing: {marked_streams[:3]}"
        ] * bool(marked_streams)


run_test(check_gap_headers)
