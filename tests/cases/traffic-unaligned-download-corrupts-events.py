#!/usr/bin/env python3
"""docs/classification.md, MAVLink: datagrams may cut frames anywhere, and under overload events (heartbeats,
acknowledgements, text) are kept.

A serial bridge cuts an autopilot's stream every 64 bytes. It carries a log download of 600 kbit/s, and a HEARTBEAT or
COMMAND_ACK at 10 Hz. Video of 4 Mbit/s shares lossless LTE of 3 Mbit/s. The ground station parses the bytes as the
reference library does, and must get 95% of the events. --control sends no video.
"""

import struct
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, Lab, Recorder, RtpStream, build_mavlink_frame, build_pair_scenario, iterate_at_rate

LTE = '{ name = "lte", type = "access", wired = "post", rate_kbit = 3000, delay_ms = 30 }'
DATAGRAM_SIZE, DURATION_S = 64, 20
HEARTBEAT, COMMAND_ACK, LOG_DATA = 0, 77, 120


def parse_stream(stream, sent_frames):
    """Returns the intact frames. Like mavlink_parse_char, it consumes the whole length of a frame that is corrupt."""
    frames, offset = [], 0
    while 0 <= (offset := stream.find(b"\xfd", offset)) < len(stream) - 2:
        size = 12 + stream[offset + 1] if stream[offset + 2] == 0 else 3
        if stream[offset : offset + size] in sent_frames:
            frames.append(stream[offset : offset + size])
        offset += size
    return frames


def check_events():
    with Lab(build_pair_scenario(LTE)) as lab:
        drone, post = lab.get_pair()
        recorder, bridge, video_receiver = (
            Recorder(post.open_socket(14550)),
            drone.open_socket(),
            post.open_socket(5600),
        )
        Recorder(video_receiver)
        video, frames, pending_bytes = RtpStream(drone.open_socket(), (post.address, 5600)), [], b""
        for tick in iterate_at_rate(100, DURATION_S + 3):
            if tick % 4 == 0 and not IS_CONTROL:
                video.send_frame(20_000, tick % 100 == 0)
            messages = [(LOG_DATA, 97)] * 7 if tick >= 300 else []
            if tick % 10 == 0:
                messages.insert(len(messages) // 2, (HEARTBEAT, 9) if tick % 20 == 0 else (COMMAND_ACK, 10))
            for message_id, size in messages:
                payload = struct.pack("<I", len(frames)).ljust(size, b"\1")
                frames.append(build_mavlink_frame(message_id, payload, len(frames)))
                pending_bytes += frames[-1]
            while len(pending_bytes) >= DATAGRAM_SIZE:
                bridge.sendto(pending_bytes[:DATAGRAM_SIZE], (post.address, 14550))
                pending_bytes = pending_bytes[DATAGRAM_SIZE:]
        time.sleep(2)
        print(f"sender's counters: {drone.get_class_counters('position')}")
    stream = b"".join(recorder.take_payloads())
    parsed_frames = set(parse_stream(stream, set(frames)))
    assert parsed_frames, "no frame arrived"
    events = [frame for frame in frames if frame[7] != LOG_DATA][30:-1]
    parsed_count = sum(frame in parsed_frames for frame in events)
    summary = (
        f"{parsed_count} of {len(events)} events were parsed; {sum(frame in stream for frame in events)} arrived whole"
    )
    print(summary)
    return [summary] if parsed_count < 0.95 * len(events) else []


run_test(check_events)
