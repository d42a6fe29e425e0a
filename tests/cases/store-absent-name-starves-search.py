#!/usr/bin/env python3
"""A waiting file's peer is looked up over several hops, also beside another absent peer (F1, docs/discovery.md).

On a chain of six crews, the first starts with an outbox file for the last, crew-5, which it has not met, and with one
for tender-1, which never comes. crew-5 starts 100 s later and must get its file. --control has no file for tender-1.
"""

import os
import time

from lib_certified_network import IS_CONTROL, poll_until, run_case

ABSENCE_S, MAX_DELAY_S = 100, int(os.environ.get("MAX_DELAY_S", 90))


def check_search(network):
    crews = [network.add_node(f"crew-{index}") for index in range(6)]
    sender, receiver = crews[0], crews[-1]
    sender.tables += '[bulk]\noutbox_directory = "outbox"\n'
    for name in [receiver.name] + ([] if IS_CONTROL else ["tender-1"]):
        (sender.directory / "outbox" / name).mkdir(parents=True)
        (sender.directory / "outbox" / name / "map.bin").write_bytes(b"map")
    network.start_emulator()
    network.connect_chain(crews)
    network.start_daemons(crews[:-1])
    time.sleep(ABSENCE_S)
    receiver.start_daemon()
    start_time = time.monotonic()
    if poll_until((receiver.directory / "state/inbox" / sender.name / "map.bin").exists, MAX_DELAY_S):
        print(f"the file arrived after {time.monotonic() - start_time:.0f} s")
        return []
    exit_status = sender.run_cli("wait", "--timeout", 10, receiver.name).returncode
    return [f"no file arrived in {MAX_DELAY_S} s, and `kestrel wait {receiver.name}` then exited with {exit_status}"]


run_case(check_search)
