"""Helpers of the guard-* cases. Requires root, BIN_DIRECTORY."""

import contextlib
import socket
import sys
import traceback

from lib.load import wait_until

IS_CONTROL = "--control" in sys.argv[1:]
DASHBOARD_PORT = 7471


def run_case(test_function):
    """Runs test_function, which returns a list of violations. Exits with 1 for a violation and 2 for an exception."""
    try:
        violations = test_function()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for violation in violations:
        print("VIOLATION:", violation)
    print("FAIL" if violations else "PASS")
    sys.exit(1 if violations else 0)


def connect_control_socket(node, timeout_s=5):
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(timeout_s)
    connection.connect(node.socket_path)
    return connection


def connect_tcp(node, address, port=DASHBOARD_PORT, timeout_s=5):
    """Connects from the network namespace of node."""
    connection = node.create_socket(kind=socket.SOCK_STREAM)
    connection.settimeout(timeout_s)
    connection.connect((address, port))
    return connection


def exchange_bytes(connection, request):
    """Sends request, and returns the bytes received until the connection closes, fails or reaches its timeout."""
    response = b""
    with connection:
        with contextlib.suppress(OSError):
            connection.sendall(request)
        try:
            while data := connection.recv(65536):
                response += data
        except OSError:
            pass
    return response


def parse_status_code(response):
    """Returns the HTTP status of response, or None if it has no status line."""
    return int(response[9:12]) if response.startswith(b"HTTP/1.") else None


def get_exit_status(node, timeout_s=1):
    """Returns the exit status of the daemon of node, or None if it still runs after timeout_s."""
    wait_until(lambda: node.process.poll() is not None, timeout_s)
    return node.process.poll()
