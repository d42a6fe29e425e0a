"""Helpers of the cases about the overlay filter and shared LANs."""

import contextlib
import select
import socket
import time

from lib.load import VethNode

RULE = '[[rule]]\nclass = "voice"\nprotocol = "udp"\nports = "38801"\n'


def run_ip(node, commands):
    node.run_command("ip", "-batch", "-", input=commands.replace("; ", "\n") + "\n")


def edit_config(node, old_text, new_text):
    text = open(node.config_path).read()
    assert old_text in text, old_text
    with open(node.config_path, "w") as config_file:
        config_file.write(text.replace(old_text, new_text))


def count_datagrams(sender_node, source, receiver_node, destination):
    """Sends 20 datagrams from source to destination, and returns the number that receiver_node gets."""
    family = socket.AF_INET6 if ":" in source else socket.AF_INET
    with receiver_node.create_socket(family) as receiver, sender_node.create_socket(family) as sender:
        receiver.bind(("", 5000))
        sender.bind((source, 0))
        for _ in range(20):
            with contextlib.suppress(OSError):
                sender.sendto(b"plaintext", (destination, 5000))
            time.sleep(0.02)
        count = 0
        while select.select([receiver], [], [], 0.4)[0]:
            count += receiver.recv(100) == b"plaintext"
        return count


def add_mesh_host(neighbor):
    """Returns a host without a key on the mesh, at 10.97.0.3. It reaches the node at the far end from neighbor."""
    host = VethNode("host", 3)
    run_ip(neighbor, f"link add link mesh0 name mesh1 netns {host.namespace} type macvlan mode bridge")
    run_ip(host, "address add 10.97.0.3/24 dev mesh1; link set mesh1 up")
    host.run_command("sh", "-c", "echo 2 > /proc/sys/net/ipv4/conf/all/arp_announce")
    return host


def create_trio(post_text="", drone_text=""):
    # Two posts and a drone share a mesh. The posts and a tablet share an Ethernet.
    posts, drone, tablet = [VethNode("post-1", 1), VethNode("post-2", 2)], VethNode("drone", 3), VethNode("tablet", 4)
    run_ip(
        tablet,
        "link add mesh type bridge; link set mesh up; link add br0 type bridge mcast_snooping 0; link "
        "set br0 up; address add 192.168.7.100/24 dev br0; route add default via 192.168.7.1",
    )
    for node in (*posts, drone):
        index = node.index
        run_ip(
            tablet,
            f"link add m{index} type veth peer name mesh0 netns {node.namespace}; link set m{index} master mesh up",
        )
        run_ip(node, f"address add 10.97.0.{index}/24 dev mesh0; link set mesh0 up")
    for node in posts:
        index = node.index
        run_ip(
            tablet,
            f"link add e{index} type veth peer name eth0 netns {node.namespace}; link set e{index} master br0 up",
        )
        run_ip(node, f"link set eth0 address 02:00:00:00:00:0{index} up; address add 192.168.7.{index}/24 dev eth0")
        node.write_config(drone, post_text, RULE)
    drone.write_config(
        posts[0],
        drone_text,
        f'[[peer]]\nname = "post-2"\npublic_key = "{posts[1].public_key}"\nallowed_ips = ["10.99.0.2/32", '
        f'"192.168.7.0/24"]\npaths = [{{ link = "mesh", endpoint = "10.97.0.2" }}]\n' + RULE,
    )
    edit_config(drone, "192.168.1.0/24", "192.168.7.0/24")
    return posts, drone, tablet
