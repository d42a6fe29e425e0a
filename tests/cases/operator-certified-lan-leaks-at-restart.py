#!/usr/bin/env python3
"""From boot and while the daemon is stopped, no overlay traffic leaves unencrypted.

A node with `lan_prefixes` is added to the fleet file, and, as documented, only its own directory is deployed. The post
learns the LAN from the certificate. `kestreld --create-interface` at boot, and each start of the daemon, know no
certified peer, and omit or remove the LAN's route, so its packets follow the default route in plaintext.
--control also deploys the post's new configuration, which has a [[peer]] table with the prefix.
"""

import socket
import threading
import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, count_datagrams, run_case, send_datagrams, wait_until
from lib_operator import require

LAN_ADDRESS = "192.168.7.20"
ETH_P_IP = 0x0800


def count_plaintext_packets(capture_socket):
    capture_socket.settimeout(0.3)
    count = 0
    try:
        while True:
            count += capture_socket.recv(2000)[16:20] == socket.inet_aton(LAN_ADDRESS)
            capture_socket.settimeout(0.01)
    except TimeoutError:
        return count


def run_scenario(fleet):
    post = fleet.add_node("post-1", 1, role="post")
    post.attach_link("lte", has_endpoint=True)
    router, _ = fleet.get_medium("lte")
    router.run_ip("address add 10.100.0.254/24 dev bridge0")
    post.run_ip("route add default via 10.100.0.254")
    fleet.generate_configs()
    post.deploy_config()
    post.start_daemon()

    engine = fleet.add_node("engine-7", 7, lan_prefixes=["192.168.7.0/24"])
    engine.attach_link("lte")
    engine.run_ip(f"address add {LAN_ADDRESS}/32 dev lo")
    fleet.generate_configs()
    engine.deploy_config()
    engine.start_daemon()
    if IS_CONTROL:
        post.deploy_config()
        post.reload_daemon()
    post.wait_for_peers("engine-7")
    require(wait_until(lambda: "kestrel0" in post.run_ip(f"route get {LAN_ADDRESS}"), 5), "the LAN has no route")
    receiver = engine.open_socket(port=9000)
    capture_socket = router.open_socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP))
    capture_socket.bind(("bridge0", ETH_P_IP))
    send_datagrams(post, LAN_ADDRESS, 9000, 100, size=100)
    require(count_datagrams(receiver) == 100, "the LAN was not reachable through the tunnel")
    require(count_plaintext_packets(capture_socket) == 0, "plaintext left before the restart")
    time.sleep(1)

    thread = threading.Thread(target=send_datagrams, args=(post, LAN_ADDRESS, 9000, 2000, 100))
    thread.start()
    time.sleep(0.3)
    post.restart_daemon()
    thread.join()
    restart_count = count_plaintext_packets(capture_socket)

    post.stop_daemon()
    post.reboot_host()
    post.run_program(BIN_DIRECTORY / "kestreld", "--config", post.config_path, "--create-interface")
    send_datagrams(post, LAN_ADDRESS, 9000, 100, size=100)
    boot_count = count_plaintext_packets(capture_socket)
    print(f"restart_count={restart_count} boot_count={boot_count}")
    counts = {"during a restart": restart_count, "after --create-interface": boot_count}
    return [f"{count} packets left unencrypted {phase}" for phase, count in counts.items() if count > 0]


run_case(run_scenario)
