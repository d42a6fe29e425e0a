#!/usr/bin/env python3
"""One HTTP request with a long trailer field aborts kestreld, also on the unauthenticated, read-only dashboard port.

Promises: the dashboard is read-only, a request header is limited to 8 KiB, errors have a body.
Fault: a chunked request ends with a trailer field of 70,000 bytes. Beast applies header_limit only to the header, and
throws std::length_error for a field over 65,535 bytes. The API thread has no exception handler.
With --control the field has 100 bytes.
"""

from lib.load import create_veth_pair
from lib_guards import (
    DASHBOARD_PORT,
    IS_CONTROL,
    connect_control_socket,
    connect_tcp,
    exchange_bytes,
    get_exit_status,
    parse_status_code,
    run_case,
)

FIELD_SIZE = 100 if IS_CONTROL else 70_000
REQUEST = (
    b"GET /v1/status HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
    b"0\r\nX-Note: " + b"a" * FIELD_SIZE + b"\r\n\r\n"
)


def check_listeners():
    post, drone = create_veth_pair(node_text=f'dashboard = "127.0.0.1:{DASHBOARD_PORT}"')
    violations = []
    for label, node, connection in (
        ("dashboard", post, connect_tcp(post, "127.0.0.1")),
        ("control socket", drone, connect_control_socket(drone)),
    ):
        status_code = parse_status_code(exchange_bytes(connection, REQUEST))
        exit_status = get_exit_status(node)
        print(f"{label}: field_size={FIELD_SIZE} status_code={status_code} daemon_exit_status={exit_status}")
        if exit_status is not None:
            violations.append(f"{label}: kestreld exited with {exit_status}: {node.read_log().splitlines()[-2:]}")
    return violations


run_case(check_listeners)
