#!/usr/bin/env python3
"""While kestreld is stopped, overlay packets follow the default route unencrypted."""

import contextlib
import signal
import socket
import sys
import time

from lib.load import CommandFlow, build_command, create_veth_pair

post, drone = create_veth_pair()
post.run_command("ip", "route", "add", "default", "via", "10.97.0.2")
capture = drone.create_socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
capture.bind(("mesh0", 0))
capture.setblocking(False)


def count_plaintext_commands():
    command_count = 0
    with contextlib.suppress(BlockingIOError):
        while True:
            command_count += build_command(0, 0)[5:10] in capture.recv(2000)
    return command_count


flow = CommandFlow(post, drone)
time.sleep(1)
print("running: plaintext_count =", count_plaintext_commands())
post.stop_daemon(signal.SIGKILL)
time.sleep(1)
plaintext_count = count_plaintext_commands()
print("killed for 1 s: plaintext_count =", plaintext_count)
sys.exit(plaintext_count > 0)
