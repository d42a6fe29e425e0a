#!/usr/bin/env python3
"""Promise M23 and docs/security.md: at a boot whose state disk is late or missing, the copy in $CACHE_DIRECTORY routes
the certified peers' networks into the tunnel, so that their traffic never leaves unencrypted.

A post has met a vehicle with a LAN. It then boots twice out of range, before its state disk is mounted. As with
systemd's StateDirectory, the directory below the mount is writable. --control has only one such boot.
"""

import time

from lib_fleet_file import IS_CONTROL, count_datagrams, require, run_case, run_command, send_datagrams, wait_until

LAN_ADDRESS = "192.168.7.20"


def run_scenario(fleet):
    post = fleet.add_node("post-1", 1, role="post")
    engine = fleet.add_node("engine-7", 7, lan_prefixes=["192.168.7.0/24"])
    for node in fleet.nodes:
        node.attach_link("lte", has_endpoint=node is post)
    post.run_ip("route add default via 10.100.0.254")
    router, _ = fleet.get_medium("lte")
    router.run_ip("address add 10.100.0.254/24 dev bridge0", f"address add {LAN_ADDRESS}/32 dev lo")
    listener = router.open_socket(port=9000)
    data_directory, cache_directory = post.directory / "data", post.directory / "cache"
    data_directory.mkdir()
    cache_directory.mkdir()
    post.command_prefix = ["env", f"CACHE_DIRECTORY={cache_directory}"]
    fleet.mount_directory("--bind", data_directory, post.state_directory)
    fleet.generate_configs(nodes=[post])
    post.deploy_config()
    post.start_daemon()
    fleet.generate_configs()  # Only the new vehicle gets its directory.
    engine.deploy_config()
    engine.start_daemon()
    require(wait_until(lambda: "kestrel0" in post.run_ip(f"route get {LAN_ADDRESS}"), 15), "the LAN was not routed")
    time.sleep(2)
    engine.stop_daemon()
    for boot_index in range(1 if IS_CONTROL else 2):
        post.stop_daemon()
        post.reboot_host()
        run_command("umount", post.state_directory)
        post.start_daemon()
        time.sleep(2)
        send_datagrams(post, LAN_ADDRESS, 9000, 20)
        count = count_datagrams(listener)
        print(f"boot={boot_index + 1} count={count} cache={[path.read_text() for path in cache_directory.iterdir()]}")
        run_command("mount", "--bind", data_directory, post.state_directory)
        time.sleep(3)
    return [f"the cellular router received {count} of 20 packets for the LAN unencrypted"] if count else []


run_case(run_scenario)
