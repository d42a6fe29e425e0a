#!/usr/bin/env python3
"""Live traffic needs no disk, and systemd restarts the daemon only after a hang.

The state directory's disk stalls (fsfreeze stands for a stalled SD card), and MAVLink telemetry overloads a thin link.
The daemon's main thread then creates `autopilot-slowed` and blocks. Its watchdog notifications stop, so the unit's
WatchdogSec=5s would abort it, and a revocation from the post is not enforced. --control does not freeze the disk.
"""

import contextlib
import os
import socket
import struct
import threading
import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, count_datagrams, run_case, run_command, send_datagrams, wait_until
from lib_operator import require

WATCHDOG_S = 5
# The id, payload size and CRC seed of HEARTBEAT, SYS_STATUS, GPS_RAW_INT, ATTITUDE, GLOBAL_POSITION_INT and VFR_HUD.
HEARTBEAT, *STATE_MESSAGES = (0, 9, 50), (1, 31, 124), (24, 30, 24), (30, 28, 39), (33, 28, 104), (74, 20, 20)


def build_mavlink_frame(message, sequence):
    message_id, size, crc_seed = message
    body = struct.pack("<6BHB", size, 0, 0, sequence % 256, 1, 1, message_id, 0) + b"\1" * size
    crc = 0xFFFF
    for byte in body + bytes([crc_seed]):
        value = (byte ^ crc) & 0xFF
        value = (value ^ value << 4) & 0xFF
        crc = crc >> 8 ^ value << 8 ^ value << 3 ^ value >> 4
    return b"\xfd" + body + struct.pack("<H", crc)


def send_telemetry(udp_socket, address, duration_s):
    sequence = 0
    for index in range(int(duration_s / 0.01)):
        for message in [HEARTBEAT] * (index % 100 == 0) + STATE_MESSAGES:
            udp_socket.sendto(build_mavlink_frame(message, sequence := sequence + 1), (address, 14550))
        time.sleep(0.01)


def record_notifications(notify_socket, times):
    with contextlib.suppress(OSError):
        while True:
            if b"WATCHDOG=1" in notify_socket.recv(1000):
                times.append(time.monotonic())


def run_scenario(fleet):
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    post, drone = fleet.add_node("post-1", 1, role="post"), fleet.add_node("drone-3", 3, role="drone")
    pilot = fleet.add_node("pilot-9", 9, role="pilot")
    for node in (post, drone):
        node.attach_link("lte", has_endpoint=node is post, rate_kbit=64)
    for node in (pilot, drone):
        node.attach_link("mesh")
    image_path = drone.directory / "disk.img"
    run_command("truncate", "--size", "256M", image_path)
    run_command("mkfs.ext4", "-q", image_path)
    fleet.mount_directory("-o", "loop", image_path, drone.disk)
    require(os.path.ismount(drone.disk), f"{drone.disk} is not a mount point")
    notify_socket, notification_times = fleet.stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)), []
    notify_socket.bind(str(drone.directory / "notify"))
    threading.Thread(target=record_notifications, args=(notify_socket, notification_times), daemon=True).start()
    drone.command_prefix = ["env", f"NOTIFY_SOCKET={drone.directory}/notify", f"WATCHDOG_USEC={WATCHDOG_S * 10**6}"]
    fleet.start_nodes()
    receiver = drone.open_socket(port=9000)
    post.open_socket(port=14550)
    time.sleep(3)
    send_datagrams(pilot, drone.address, 9000, 50, size=30, interval_s=0.02)
    require(count_datagrams(receiver) > 40, "the pilot could not command before its revocation")
    arguments = ("ca", "revoke", "--directory", fleet.output_directory / "ca", "pilot-9")
    policy_path = fleet.directory / "revocation"
    policy_path.write_text(run_command(BIN_DIRECTORY / "kestrel", *arguments).stdout)

    try:
        if not IS_CONTROL:
            run_command("fsfreeze", "--freeze", drone.disk)
        start_time = time.monotonic()
        send_telemetry(drone.open_socket(), post.address, 8)
        require(post.run_cli("policy", "apply", policy_path).returncode == 0, "`kestrel policy apply` failed")
        time.sleep(10)
        send_datagrams(pilot, drone.address, 9000, 100, size=30, interval_s=0.02)
        command_count = count_datagrams(receiver)
        times = [start_time, *(value for value in notification_times if value > start_time), time.monotonic()]
    finally:
        run_command("fsfreeze", "--unfreeze", drone.disk, check=False)
    max_gap_s = max(second - first for first, second in zip(times, times[1:], strict=False))
    has_marker = wait_until((drone.state_directory / "autopilot-slowed").exists, 2)
    print(f"max_gap_s={max_gap_s:.1f} command_count={command_count} has_marker={has_marker}")
    violations = []
    if max_gap_s > WATCHDOG_S:
        violations.append(f"no watchdog notification for {max_gap_s:.1f} s")
    if command_count > 0:
        violations.append(f"{command_count} of 100 commands arrived 10 s after the pilot's revocation")
    return violations


run_case(run_scenario)
