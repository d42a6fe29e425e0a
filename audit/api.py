"""Calls the local API of a daemon."""

import http.client
import json
import os
import socket
import struct
import time
from pathlib import Path
from typing import Any, NamedTuple

from audit.record import append_event

NO_RESPONSE = 0


class Response(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes
    start: int
    end: int

    def parse_body(self) -> dict[str, Any]:
        """Returns the JSON object of a successful response, and otherwise an empty one."""
        return dict(json.loads(self.body)) if self.status in (200, 201) else {}


class ApiConnection(http.client.HTTPConnection):
    def __init__(self, log_path: Path, socket_path: str = "") -> None:
        """The default of socket_path is KESTREL_SOCKET."""
        super().__init__("localhost")
        self.log_path = log_path
        self.socket_path = socket_path or os.environ["KESTREL_SOCKET"]
        self.process_id = 0  # Of the daemon that accepted the latest connection.

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.connect(self.socket_path)
        self.process_id = struct.unpack("3i", self.sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]

    def call_api(self, method: str, path: str, body: bytes | None = None, key: str = "") -> Response:
        start = time.monotonic_ns()
        try:
            self.request(method, path, body, {"Idempotency-Key": key} if key else {})
            response = self.getresponse()
            return Response(response.status, response.headers, response.read(), start, time.monotonic_ns())
        except (OSError, http.client.HTTPException):
            self.close()
            return Response(NO_RESPONSE, http.client.HTTPMessage(), b"", start, time.monotonic_ns())

    def record_response(self, operation: str, response: Response, **fields: Any) -> None:
        append_event(
            self.log_path, operation=operation, status=response.status, start=response.start, end=response.end, **fields
        )
