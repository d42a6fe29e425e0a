#!/usr/bin/env python3
"""Within 3 s of a talker's restart, its group voice must reach a listener that is behind a relay.

The talker is down for 35 s, as in a reboot, so the listener has released its route. All links are lossless, and
ten other peers of the talker are switched off.
--control sends the same voice to the listener's own address.
"""

import sys
import tempfile
import time

from lib.datagrams import DatagramRecorder, Flow, load_datagrams
from lib.harness import BIN_DIRECTORY, Fleet, run_command, run_test

GROUP_ADDRESS, DOWNTIME_S, MAX_GAP_S = "239.192.41.1", 35, 3
OFFLINE_PEER_COUNT = 10


def check_restart():
    with Fleet(["talker", "relay", "listener"]) as fleet, tempfile.TemporaryDirectory() as output_directory:
        talker, relay, listener = fleet.nodes.values()
        for pair in ((talker, relay), (relay, listener), (talker, listener)):
            fleet.add_peering(*pair)
        for node in (talker, listener):
            fleet.set_link("mesh", node, relay)
        for node in fleet.nodes.values():
            node.groups = [GROUP_ADDRESS]
        for index in range(OFFLINE_PEER_COUNT):
            public_key = run_command(
                BIN_DIRECTORY / "kestrel", "pubkey", input=run_command(BIN_DIRECTORY / "kestrel", "genkey")
            )
            talker.extra_config += (
                f'[[peer]]\nname = "offline-{index}"\npublic_key = "{public_key}"\nallowed_ips '
                f'= ["10.99.1.{index + 1}/32"]\n'
                f'paths = [{{ link = "mesh", endpoint = "10.100.0.{index + 100}" }}]\n'
            )
        fleet.start_daemons()
        flow = Flow("voice", talker, [listener], 50, 60, None if "--control" in sys.argv else GROUP_ADDRESS)
        with DatagramRecorder([flow], output_directory):
            talker.wait_for_peer(listener)
            time.sleep(2)
            talker.kill_daemon()
            time.sleep(DOWNTIME_S)
            assert talker.start_daemon(is_new_boot=True)
            start_time = time.monotonic()
            time.sleep(12)
        receive_times = [reception[2] for reception in load_datagrams(output_directory)[1]]
        assert receive_times and receive_times[0] < start_time - DOWNTIME_S, "no voice arrived before the restart"
        gap_s = min((value for value in receive_times if value > start_time - 1), default=float("inf")) - start_time
        print(f"the first voice packet arrived {gap_s:.2f} s after the restart")
        return [f"the listener got no voice for {gap_s:.1f} s after the talker's restart"] * (gap_s > MAX_GAP_S)


run_test(check_restart)
