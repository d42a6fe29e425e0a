#!/usr/bin/env python3
"""Promise (docs/classification.md): RTP audio to port 5004 is `voice`.

Fault: none. A conference server forwards nine talkers on one socket, each with its own SSRC and a packet every 20 ms.
--control has eight talkers.
"""

import socket
import struct
import time

from lib_operator import IS_CONTROL, create_pair, run_case, start_hosts

SOURCE_COUNT = 8 if IS_CONTROL else 9
ROUND_COUNT, PORT, OPUS_PAYLOAD_TYPE = 150, 5004, 111


def run_scenario():
    post, engine = create_pair()
    start_hosts(post, engine)
    with engine.enter_namespace():
        receiver_socket = socket.socket(type=socket.SOCK_DGRAM)
    receiver_socket.bind(("", PORT))
    with post.enter_namespace():
        sender_socket = socket.socket(type=socket.SOCK_DGRAM)
    for sequence in range(ROUND_COUNT):
        for source in range(SOURCE_COUNT):
            header = struct.pack("!BBHII", 0x80, OPUS_PAYLOAD_TYPE, sequence, 960 * sequence, 1000 + source)
            sender_socket.sendto(header + bytes(40), (engine.address, PORT))
        time.sleep(0.02)
    time.sleep(1)
    rows = [line.split() for line in post.run_cli("status").stdout.splitlines()]
    voice_count = next(int(row[1]) for row in rows if row[:1] == ["voice"])
    sent_count = ROUND_COUNT * SOURCE_COUNT
    print(f"sent={sent_count} voice={voice_count}")
    return [f"{voice_count} of {sent_count} packets were voice"] if voice_count < 0.9 * sent_count else []


run_case(run_scenario)
