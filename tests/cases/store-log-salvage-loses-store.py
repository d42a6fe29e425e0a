#!/usr/bin/env python3
"""Promise (docs/bulk.md, Disk failures: the daemon "copies what is intact"; a damaged log costs only its message).

After a kill, one bit flips in the log's newest copy of database page 1. Every confirmed message is lost.
--control leaves the log intact.
"""

import os
import signal
import struct

from lib_operator import IS_CONTROL, create_pair, run_case, start_hosts

MESSAGE_COUNT = 20
LOG_HEADER_BYTES, FRAME_HEADER_BYTES, FRAME_BYTES = 32, 24, 4120


def find_damage_offset(log):
    frame_offsets = range(LOG_HEADER_BYTES, len(log), FRAME_BYTES)
    page_offsets = [offset for offset in frame_offsets if struct.unpack_from(">I", log, offset)[0] == 1]
    return page_offsets[-1] + FRAME_HEADER_BYTES + int(os.environ.get("PAGE_OFFSET", 13))


def run_scenario():
    post, engine = create_pair()
    engine.start_daemon()
    ids = [engine.post_message("post-1", "logs", os.urandom(3000)) for _ in range(MESSAGE_COUNT)]
    engine.stop_daemon(signal.SIGKILL)
    log_path = engine.state_directory / "bulk" / "store.db-wal"
    log = bytearray(log_path.read_bytes())
    if not IS_CONTROL:
        log[find_damage_offset(log)] ^= 1
    log_path.write_bytes(log)

    start_hosts(post, engine)
    wait_status = engine.run_cli("wait", "post-1", "--bulk", "--timeout", "10").returncode
    received_ids = [message[0] for message in post.drain_inbox("engine-7", "logs", 3)]
    status = engine.get_status()["bulk"]
    summary = (
        f"{len(received_ids)} of {len(ids)} messages arrived; wait --bulk exits {wait_status}; "
        f"lost_messages={status.get('lost_messages')}; last_error={status['last_error']}"
    )
    print(summary)
    return [summary] if len(received_ids) < MESSAGE_COUNT - 1 else []


run_case(run_scenario)
