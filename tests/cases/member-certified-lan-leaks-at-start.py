#!/usr/bin/env python3
"""Packets for a peer's prefix never leave on a link in plaintext, also while the daemon restarts.

A certified pilot serves 192.168.7.0/24. The drone sends to a host there at 200 Hz, and its daemon restarts 5 times.
Then the interface is created anew, as at boot. The router of the drone's LTE link counts the plain packets.
--control also lists the pilot in a [[peer]] table.
"""

import contextlib
import threading
import time

from lib_member import IS_CONTROL, drain_socket, get_program, run_case, wait_until

LAN_PREFIX, LAN_HOST, PORT = "192.168.7.0/24", "192.168.7.5", 9000


def check_link(network):
    authority = network.add_authority("ca")
    post = network.add_node("post-1").join_lte().install_certificate(authority, "post")
    drone = network.add_node("drone-1").join_lte(post).install_certificate(authority, "drone")
    pilot = network.add_node("pilot-1").join_lte(post).install_certificate(authority, "pilot", "--address", LAN_PREFIX)
    table = (
        f'[[peer]]\nname = "pilot-1"\nrole = "pilot"\npublic_key = "{pilot.public_key}"\n'
        f'allowed_ips = ["{pilot.address}/32", "{LAN_PREFIX}"]\n'
    )
    for node in network.nodes:
        node.write_config([authority.format_file()], tables=table if IS_CONTROL and node is drone else "")
        node.start_daemon()
    drone.wait_for_contact(post, pilot)
    for host in (pilot, network.switch):
        host.run_ip(f"address add {LAN_HOST}/32 dev lo")
    lan_socket, router_socket = pilot.open_socket(PORT), network.switch.open_socket(PORT)
    sender_socket = drone.open_socket()
    stop_event = threading.Event()

    def send_packets():
        while not stop_event.wait(0.005):
            with contextlib.suppress(OSError):
                sender_socket.sendto(b"position of the crew", (LAN_HOST, PORT))

    time.sleep(1)
    thread = threading.Thread(target=send_packets)
    thread.start()
    network.stack.callback(thread.join)
    network.stack.callback(stop_event.set)
    wait_until(lambda: drain_socket(lan_socket), "a packet at the host behind the pilot")
    time.sleep(1)
    if drain_socket(router_socket):
        raise RuntimeError("the router got plain packets before the first restart")
    stopped_counts, start_counts = [], []
    for _ in range(5):
        drone.stop_daemon()
        time.sleep(1)
        stopped_counts.append(len(drain_socket(router_socket)))
        drone.start_daemon()
        time.sleep(2)
        start_counts.append(len(drain_socket(router_socket)))
    drone.stop_daemon()
    for option in ("--remove-interface", "--create-interface"):
        drone.run_program(get_program("kestreld"), "--config", drone.directory / "kestrel.toml", option)
    time.sleep(0.2)
    drain_socket(router_socket)
    time.sleep(0.5)
    boot_count = len(drain_socket(router_socket))
    print(f"plain packets: while stopped {stopped_counts}, at the start {start_counts}, in 0.5 s at boot {boot_count}")
    leak_count = sum(stopped_counts + start_counts) + boot_count
    return [f"{leak_count} packets for {LAN_PREFIX} left in plaintext; expected 0"] if leak_count else []


run_case(check_link)
