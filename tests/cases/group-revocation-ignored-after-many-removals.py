#!/usr/bin/env python3
"""Promise (docs/membership.md): each node drops a revoked peer, and a policy holds about 8,000 revocations.

The post removes 64 peers. A guest then joins by certificate, and is revoked. The post must deliver none of the
guest's group positions afterwards. --control removes no peer.
"""

import select
import socket
import time

from lib.load import KESTREL, WORK_DIRECTORY, run_command
from lib_operator import IS_CONTROL, Host, connect_hosts, require, run_case, start_hosts

GROUP = ("239.2.3.1", 6969)
AUTHORITY_OPTION = f"--directory={WORK_DIRECTORY}/ca"
REMOVED_PEER_COUNT = 0 if IS_CONTROL else 64


def create_member(name, index, role):
    host = Host(name, index)
    options = (f"--name={name}", f"--address={host.address}/16", f"--role={role}", f"--public-key={host.public_key}")
    (host.directory / "node.crt").write_text(run_command(KESTREL, "ca", "sign", AUTHORITY_OPTION, *options).stdout)
    host.config["node"] |= {"certificate_file": "node.crt", "authority_files": [f"{WORK_DIRECTORY}/ca/ca.crt"]}
    host.config["node"]["groups"] = [GROUP[0]]
    host.config["rule"] = [{"class": "position", "ports": GROUP[1]}]
    host.add_link("mesh", broadcast="10.100.0.255")
    return host


def count_deliveries(sender_socket, receiver_socket, packet_count):
    delivered_count = 0
    for _ in range(packet_count):
        sender_socket.sendto(bytes(100), GROUP)
        time.sleep(0.1)
        while select.select([receiver_socket], [], [], 0)[0]:
            delivered_count += bool(receiver_socket.recv(2048))
    return delivered_count


def run_scenario():
    run_command(KESTREL, "ca", "init", AUTHORITY_OPTION)
    post, guest = create_member("post-1", 1, "post"), create_member("guest-1", 2, "guest")
    connect_hosts(post, guest, "mesh", "10.100.0")
    for index in range(REMOVED_PEER_COUNT):
        public_key = run_command(KESTREL, "pubkey", input=run_command(KESTREL, "genkey").stdout).stdout.strip()
        post.config["peer"].append(
            {"name": f"old-{index}", "public_key": public_key, "allowed_ips": f"10.98.0.{index}"}
        )
    post.start_daemon()
    post.config["peer"].clear()
    require(post.reload_daemon(), "the post refused the reload")
    start_hosts(guest)
    sender_socket, receiver_socket = guest.create_socket(), post.create_socket()
    receiver_socket.bind(GROUP)
    membership = socket.inet_aton(GROUP[0]) + socket.inet_aton(post.address)
    receiver_socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
    require(count_deliveries(sender_socket, receiver_socket, 50) > 0, "no position arrived before the revocation")
    policy_path = post.directory / "revocation"
    policy_path.write_text(run_command(KESTREL, "ca", "revoke", AUTHORITY_OPTION, guest.name).stdout)
    require(post.run_cli("policy", "apply", policy_path).returncode == 0, "the post refused the policy")
    count_deliveries(sender_socket, receiver_socket, 10)
    delivered_count = count_deliveries(sender_socket, receiver_socket, 50)
    return [f"{delivered_count} of 50 positions arrived from 1 s after the revocation"] if delivered_count else []


run_case(run_scenario)
