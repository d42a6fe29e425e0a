#!/usr/bin/env python3
"""Promise: a restarted daemon delivers nothing that was sent before it stopped.

Fault: the sender starts during a link outage and sends `default` datagrams while the receiver's daemon runs. The
receiver's daemon is then killed and started, and the link returns. The new daemon delivers the datagrams.
With --control the sender had a session with the receiver before the outage.
"""

import contextlib
import socket
import time

from lib.datagrams import open_socket
from lib.harness import CLASS_PORTS, Fleet, run_test
from lib_record import IS_CONTROL

DATAGRAM_COUNT = 20


def check_stale_datagrams():
    with Fleet(["sender", "receiver"]) as fleet:
        sender, receiver = fleet.nodes.values()
        fleet.add_peering(sender, receiver)
        fleet.set_link("mesh", sender, receiver, is_cut=not IS_CONTROL)
        fleet.start_daemons()
        if IS_CONTROL:
            sender.wait_for_peer(receiver)
            fleet.set_link("mesh", sender, receiver, is_cut=True)
        time.sleep(0.5)
        inbound, outbound = open_socket(receiver), open_socket(sender)
        inbound.bind(("", CLASS_PORTS["default"]))
        destination = (receiver.address, CLASS_PORTS["default"])
        for index in range(DATAGRAM_COUNT):
            outbound.sendto(f"stale {index}".encode(), destination)
        send_time = time.monotonic()

        time.sleep(1)
        receiver.kill_daemon()
        time.sleep(1)
        assert receiver.start_daemon()
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        receiver.wait_for_peer(sender)
        time.sleep(0.5)
        outbound.sendto(b"fresh", destination)
        payloads = []
        inbound.settimeout(2)
        with contextlib.suppress(socket.timeout):
            while b"fresh" not in payloads:
                payloads.append(inbound.recv(100))
        assert b"fresh" in payloads, "the fresh datagram did not arrive"
        stale_count = len(payloads) - 1
        return [
            f"the restarted daemon delivered {stale_count} of {DATAGRAM_COUNT} "
            f"datagrams that were sent 1 s before it was "
            f"killed, up to {time.monotonic() - send_time:.1f} s after they were sent"
        ] * bool(stale_count)


run_test(check_stale_datagrams)
