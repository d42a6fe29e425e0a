#!/usr/bin/env python3
"""Promise: a flow's packets arrive once and in order.

Fault: 30% loss. A client that opens a new socket for each datagram fills the flow table of the class. Steady flows that
start afterwards use the shared flow. When the table's entries expire, each steady flow gets its own flow, whose packets
overtake those that the shared flow still repairs. With --control the client uses one socket. An optional argument
names the class.
"""

import select
import socket
import struct
import sys
import threading
import time

from lib.harness import CLASS_PORTS, run_test, start_pair

IS_CONTROL = "--control" in sys.argv
TRAFFIC_CLASS = next((argument for argument in sys.argv[1:] if argument in CLASS_PORTS), "position")
ONE_OFF_COUNT = {"command": 200, "voice": 70, "position": 100, "video": 260, "default": 900}[TRAFFIC_CLASS]
STEADY_FLOW_COUNT = 12
INTERVAL_S = 0.02
DURATION_S = 30


def test_flow_order():
    with start_pair() as (fleet, sender, receiver):
        fleet.set_link("mesh", sender, receiver, loss=0.3, delay_ms=35)
        destination = (receiver.address, CLASS_PORTS[TRAFFIC_CLASS])
        with receiver.enter_namespace():
            listener = socket.socket(type=socket.SOCK_DGRAM)
            listener.bind(destination)
        arrivals = []

        def receive_datagrams():
            while select.select([listener], [], [], 4)[0]:
                if len(datagram := listener.recv(2000)) == 8:
                    arrivals.append((*struct.unpack("!II", datagram), time.monotonic()))

        time.sleep(2)
        reader = threading.Thread(target=receive_datagrams, daemon=True)
        reader.start()
        with sender.enter_namespace():
            one_off_sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(ONE_OFF_COUNT)]
            steady_sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(STEADY_FLOW_COUNT)]
        for index in range(ONE_OFF_COUNT):
            one_off_sockets[0 if IS_CONTROL else index].sendto(b"one-off report", destination)
            time.sleep(2 / ONE_OFF_COUNT)
        start_time = time.monotonic()
        for sequence in range(int(DURATION_S / INTERVAL_S)):
            for index, steady_socket in enumerate(steady_sockets):
                time.sleep(max(0, start_time + (sequence + index / STEADY_FLOW_COUNT) * INTERVAL_S - time.monotonic()))
                steady_socket.sendto(struct.pack("!II", index, sequence), destination)
        reader.join()
        assert len(arrivals) > 0.9 * STEADY_FLOW_COUNT * DURATION_S / INTERVAL_S, f"only {len(arrivals)} arrived"
        newest_sequences, violations = {}, []
        for index, sequence, arrival_time in arrivals:
            if sequence <= newest_sequences.get(index, -1):
                violations.append(
                    f"{TRAFFIC_CLASS} flow {index}: packet {sequence} arrived after {newest_sequences[index]}, "
                    f"at {arrival_time - start_time:.2f} s"
                )
            newest_sequences[index] = max(sequence, newest_sequences.get(index, -1))
        print(f"received_count={len(arrivals)} reordered_count={len(violations)}")
        return violations[:5]


run_test(test_flow_order)
