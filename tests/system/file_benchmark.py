"""Sends random files across four links at 30% loss, and prints the goodput and each daemon's peak memory.

Fails if the files do not arrive once and identical, or if a daemon exceeds 64 MiB.
"""

import argparse
import itertools
import json
import time

from file_fleet import MEDIA, RECEIVER, SENDER, FileFleet, compute_tree_hashes, write_random_file
from lab_driver import BIN_DIRECTORY, exit_if_unsupported

MAX_RSS_MIB = 64
# AddressSanitizer's shadow memory and quarantine add about 400 MiB, so only other builds check MAX_RSS_MIB.
IS_SANITIZED = b"libasan.so" in (BIN_DIRECTORY / "kestreld").read_bytes()


def cause_outage(fleet, events, duration_s):
    fleet.set_links("cut")
    end_time = time.monotonic() + duration_s
    if not any(event.get("wait_reason") for event in itertools.islice(events, 60)):
        raise AssertionError("no progress event had a wait_reason in the outage")
    time.sleep(max(end_time - time.monotonic(), 0))
    fleet.set_links("restore")


def send_with_faults(fleet, source, outage_s):
    """Applies each fault at its share of the transfer. A fault of None ends `kestrel send` and runs it again."""
    faults = [
        (0.1, lambda: fleet.restart_daemon(RECEIVER)),
        (0.2, lambda: fleet.restart_daemon(SENDER)),
        (0.3, None),
        (0.4, lambda: cause_outage(fleet, events, outage_s)),
        (0.5, lambda: fleet.restart_daemon(SENDER, "--wipe")),
        (0.6, lambda: (fleet.restart_daemon(SENDER), fleet.restart_daemon(RECEIVER))),
    ]
    process, events = fleet.start_send(source)
    for ratio, apply_fault in faults:
        for event in events:
            if event["event"] == "progress" and event["done_bytes"] >= ratio * event["total_bytes"]:
                break
        else:
            raise AssertionError(f"the transfer ended before the fault at {ratio}; use a larger size")
        if apply_fault:
            apply_fault()
        else:
            process.kill()
            process.wait()
            process, events = fleet.start_send(source)
    *_, summary = events
    if process.wait() != 0:
        raise AssertionError(f"kestrel send exited with {process.returncode}: {summary}")


def measure_transfer(size, file_count=1, has_faults=False, outage_s=30):
    with FileFleet() as fleet:
        source = fleet.files / "source"
        for index in range(file_count):
            write_random_file(source / f"{index // 1000}/{index}.bin", size, index)
        start_time = time.monotonic()
        if has_faults:
            send_with_faults(fleet, source, outage_s)
        else:
            fleet.send_files(source)
        duration_s = time.monotonic() - start_time

        expected_hashes = {f"source/{name}": value for name, value in compute_tree_hashes(source).items()}
        if compute_tree_hashes(fleet.inbox) != expected_hashes:
            raise AssertionError("the inbox differs from the source")
        for node in (SENDER, RECEIVER):
            fleet.record_peak_rss(node)
        if not IS_SANITIZED and max(fleet.peak_rss_mib.values()) >= MAX_RSS_MIB:
            raise AssertionError(f"a daemon exceeded {MAX_RSS_MIB} MiB: {fleet.peak_rss_mib}")
        goodput_kbit = size * file_count / 125 / duration_s
        link_kbit = sum(medium["rate_kbit"] * (1 - medium["loss"]) for medium in MEDIA)
        return {
            "duration_s": round(duration_s, 1),
            "goodput_kbit": round(goodput_kbit),
            "link_share": round(goodput_kbit / link_kbit, 3),
            "peak_rss_mib": {node: round(value, 1) for node, value in fleet.peak_rss_mib.items()},
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size", type=float, help="bytes in each file, such as 5e9")
    parser.add_argument("--count", type=int, default=1, help="number of files")
    parser.add_argument("--faults", action="store_true", help="add kills, a wipe and an outage")
    parser.add_argument("--outage", type=float, default=30, help="seconds of the outage")
    arguments = parser.parse_args()
    exit_if_unsupported()
    print(json.dumps(measure_transfer(int(arguments.size), arguments.count, arguments.faults, arguments.outage)))
