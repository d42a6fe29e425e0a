#!/usr/bin/env python3
"""From a guest, a drone refuses packets that one of its own `command` rules matches.

The drone guards MAVLink over TCP with a `command` rule, as docs/membership.md advises. An earlier rule puts the guests'
addresses in the class `default`. --control omits that rule.
"""

import socket

from lib_member import IS_CONTROL, build_disarm_command, run_case

GUEST_RULE = '[[rule]]\nclass = "default"\nsource = "10.99.128.0/17"\n'
COMMAND_RULE = '[[rule]]\nclass = "command"\nprotocol = "tcp"\nports = 5760\n'


def check_rule(network):
    authority = network.add_authority("ca")
    post, drone, guest = (
        network.add_node(f"{role}-1", subnet).join_mesh().install_certificate(authority, role)
        for role, subnet in (("post", 0), ("drone", 0), ("guest", 128))
    )
    for node in network.nodes:
        node.write_config([authority.format_file()], tables=("" if IS_CONTROL else GUEST_RULE) + COMMAND_RULE)
        node.start_daemon()
    drone.wait_for_contact(post, guest)
    listener = drone.open_socket(5760, kind=socket.SOCK_STREAM)
    listener.listen()
    listener.settimeout(3)

    def deliver_command(sender):
        client = sender.open_socket(kind=socket.SOCK_STREAM)
        client.settimeout(3)
        try:
            client.connect((drone.address, 5760))
            client.sendall(build_disarm_command())
            with listener.accept()[0] as connection:
                connection.settimeout(3)
                return connection.recv(100) == build_disarm_command()
        except TimeoutError:
            return False

    if not deliver_command(post):
        raise RuntimeError("the post's command was not delivered")
    return ["the drone accepted the guest's command on TCP port 5760"] if deliver_command(guest) else []


run_case(check_rule)
