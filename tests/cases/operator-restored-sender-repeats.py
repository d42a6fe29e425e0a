#!/usr/bin/env python3
"""Promise: after a sender's restore, a message repeats only if it is retried both before and after.

Fault: the backup holds 10 messages that the receiver had not read yet. The receiver reads and acknowledges them, the
sender then finishes 260 other epochs (20 streams in each of 13 runs), and the backup is restored. The sender had told
the receiver to forget the first epoch, so all 10 arrive again, with no retry and no gap mark. The manual says that the
receiver keeps up to 512 epochs to detect old disks. --control finishes 240 epochs (12 runs).
"""

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    start_hosts(post, engine)
    ids = [engine.post_message("post-1", "orders", b"order %d" % index) for index in range(10)]
    require(engine.run_cli("wait", "--bulk").returncode == 0, "the messages were not delivered")
    engine.back_up_store()
    require([message[0] for message in post.drain_inbox("engine-7", "orders", 5, 10)] == ids, "the first read")

    for _ in range(12 if IS_CONTROL else 13):
        engine.restart_daemon()
        for index in range(20):
            engine.post_message("post-1", f"sensor-{index}", b"sample")
        for index in range(20):
            require(post.drain_inbox("engine-7", f"sensor-{index}", 10, 1), "a sample did not arrive")
        require(wait_until(lambda: not any(engine.get_bulk_counts().values()), 10), "the outbox did not empty")
    engine.post_message("post-1", "sensor-last", b"sample")
    require(post.drain_inbox("engine-7", "sensor-last", 10, 1), "the last sample did not arrive")

    engine.restore_store()
    engine.wait_for_peers()
    repeats = post.drain_inbox("engine-7", "orders", 5)
    print(f"returned again={[(message[1], message[2]['Kestrel-Gap']) for message in repeats]}")
    return [f"{len(repeats)} of 10 acknowledged messages arrived again"] if repeats else []


run_case(run_scenario)
