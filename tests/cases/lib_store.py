"""Helpers that the store-*.py cases share. They extend lib.harness."""

import contextlib
import socket
import sys
from concurrent.futures import ThreadPoolExecutor

from lib.harness import Fleet

IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20


@contextlib.contextmanager
def start_star(
    sender_count=1,
    media=("mesh",),
    disk_mib=256,
    receiver_disk_mib=None,
    sender_options=None,
    receiver_options=None,
    link_settings=None,
    extra_config="",
):
    """Yields (fleet, senders, receiver). link_settings maps a medium to the arguments of Fleet.set_link."""
    names = ["sender"] if sender_count == 1 else [f"sender{index}" for index in range(sender_count)]
    with Fleet(names + ["receiver"], media, disk_mib) as fleet:
        *senders, receiver = fleet.nodes.values()
        if receiver_disk_mib:
            fleet.disk_mib = receiver_disk_mib
            receiver.wipe_disk()
            fleet.disk_mib = disk_mib
        receiver.bulk_options.update(receiver_options or {})
        receiver.extra_config = extra_config
        for sender in senders:
            sender.bulk_options.update(sender_options or {})
            sender.extra_config = extra_config
            fleet.add_peering(sender, receiver)
            for medium in media:
                fleet.set_link(medium, sender, receiver, **(link_settings or {}).get(medium, {}))
        fleet.start_daemons()
        for sender in senders:
            sender.wait_for_peer(receiver)
        yield fleet, senders, receiver


def get_bulk_status(node):
    return node.request_json("GET", "/v1/status")[1].get("bulk", {})


def get_message_count(node, state):
    """state is stored, delivered, expired or inbox."""
    return get_bulk_status(node)["usage"][state]["count"]


def post_confirmed(sender, receiver, stream, payload, key=None):
    """Returns the message id. Raises unless the status is 201."""
    status, message_id = sender.post_message(receiver, stream, payload, key)
    if status != 201:
        raise RuntimeError(f"POST to stream {stream}: expected status 201, got {status}")
    return message_id


def map_parallel(function, items, thread_count=16):
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


def print_store_log(node, max_line_count=6):
    lines = [line for line in node.log_path.read_text().splitlines() if "store" in line or "bulk" in line]
    for line in lines[-max_line_count:]:
        print(f"{node.name}: {line}")


def post_pipelined(sender, receiver, stream, payload, connection_count=64, batch_size=50):
    """Posts batch_size copies of payload on each of connection_count connections. Returns the number of 201
    responses.
    """
    header = (
        f"POST /v1/outbox/{receiver.name}/{stream} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(payload)}\r\n"
    )
    requests = (header.encode() + b"\r\n" + payload) * (batch_size - 1)
    requests += header.encode() + b"Connection: close\r\n\r\n" + payload
    confirmed_count = 0
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(socket.socket(socket.AF_UNIX)) for _ in range(connection_count)]
        for connection in connections:
            connection.settimeout(30)
            connection.connect(str(sender.socket_path))
            connection.sendall(requests)
        for connection in connections:
            with connection.makefile("rb") as responses:
                confirmed_count += responses.read().count(b"HTTP/1.1 201")
    return confirmed_count
