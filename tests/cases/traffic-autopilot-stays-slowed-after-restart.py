#!/usr/bin/env python3
"""Promise (docs/classification.md): RADIO_STATUS is sent "until the autopilot's rates are restored".

Fault: the mesh is cut, so that telemetry overloads the radio and Kestrel slows the autopilot. Then the drone's daemon
restarts and the mesh returns. The new daemon sends no RADIO_STATUS, so the autopilot stays slow. The autopilot follows
ArduPilot's GCS_MAVLINK::handle_radio_status. --control leaves out the restart.
"""

import contextlib
import socket
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, MESH, RADIO, Lab, build_mavlink_frame, build_pair_scenario

HEARTBEAT, RADIO_STATUS, STREAM_INTERVAL_MS = 0, 109, 20
STATE_IDS = (1, 24, 27, 29, 30, 33, 36, 62, 65, 74)


class Autopilot:
    def __init__(self, udp_socket, destination):
        self.udp_socket, self.destination, self.slowdown_ms, self.report_count = udp_socket, destination, 0, 0

    def handle_report(self, free_percent):
        self.report_count += 1
        if free_percent < 50 and self.slowdown_ms < 2000:
            self.slowdown_ms += 60 if free_percent < 20 else 20
        elif free_percent > 90:
            self.slowdown_ms = max(0, self.slowdown_ms - (40 if free_percent > 95 else 20))

    def send_telemetry(self, duration_s):
        end_time, heartbeat_time = time.monotonic() + duration_s, 0
        while (now := time.monotonic()) < end_time:
            if now >= heartbeat_time:
                self.udp_socket.sendto(build_mavlink_frame(HEARTBEAT, b"\1" * 9), self.destination)
                heartbeat_time = now + 1
            for message_id in STATE_IDS:
                self.udp_socket.sendto(build_mavlink_frame(message_id, b"\1" * 28), self.destination)
            time.sleep((STREAM_INTERVAL_MS + self.slowdown_ms) / 1000)
            with contextlib.suppress(BlockingIOError):
                while frame := self.udp_socket.recv(300, socket.MSG_DONTWAIT):
                    if frame[5] == RADIO_STATUS:
                        self.handle_report(frame[12])


def check_recovery():
    with Lab(build_pair_scenario(MESH, RADIO)) as lab:
        drone, post = lab.get_pair()
        with post.open_socket(14550):
            autopilot = Autopilot(drone.open_socket(), (post.address, 14550))
            autopilot.send_telemetry(1)
            lab.run_lab("cut", "mesh")
            autopilot.send_telemetry(8)
            print(f"on the radio, the slowdown is {autopilot.slowdown_ms} ms")
            assert autopilot.slowdown_ms > 0, "expected a slowdown on the radio"
            lab.run_lab("restore", "mesh")
            if not IS_CONTROL:
                drone.restart_daemon()
            autopilot.report_count = 0
            autopilot.send_telemetry(20)
        print(f"{autopilot.report_count} reports in the 20 s after the mesh returned")
        return [f"expected a slowdown of 0 ms, got {autopilot.slowdown_ms}"] * (autopilot.slowdown_ms > 0)


run_test(check_recovery)
