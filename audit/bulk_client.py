"""Posts and consumes bulk messages through the local API, and records each response."""

import collections
import http.client
import json
import os
import random
import socket
import threading
import time
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from audit.plan import Plan, Stream
from audit.record import append_event, is_stop_requested, read_events

MAX_MESSAGE_BYTES = 4 << 20
INDEX_BYTES = 8
NO_RESPONSE = 0
REFUSAL_STATUSES = (429, 507)
RETRY_INTERVAL_S = 0.2


class Response(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes
    start: int
    end: int


class ApiConnection(http.client.HTTPConnection):
    def __init__(self, log_path: Path) -> None:
        super().__init__("localhost")
        self.log_path = log_path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.connect(os.environ["KESTREL_SOCKET"])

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


def build_message(stream: Stream, index: int) -> bytes:
    """Returns the same bytes for the same arguments. Sizes are exponential, and one in 200 is 64 times the mean."""
    generator = random.Random(f"{stream.name}.{index}")
    size = stream.mean_bytes * (64 if generator.random() < 0.005 else generator.expovariate(1))
    return index.to_bytes(INDEX_BYTES, "big") + generator.randbytes(min(int(size), MAX_MESSAGE_BYTES - INDEX_BYTES))


class Producer:
    """Posts a stream's messages, and follows each to its final state. It resumes from its own record."""

    def __init__(self, stream: Stream, directory: Path) -> None:
        self.stream = stream
        self.directory = directory
        self.url = f"/v1/outbox/{stream.receiver}/audit"
        self.api = ApiConnection(directory / f"{stream.name}.sent")
        self.events = read_events(self.api.log_path)
        final_ids = {event["id"] for event in self.events if event.get("is_final")}
        self.pending_ids = collections.OrderedDict(
            (event["id"], event["index"]) for event in self.events if event.get("id") and event["id"] not in final_ids
        )
        self.next_poll_time = 0.0

    def post_message(self, index: int, may_be_stored: bool) -> bool:
        """Posts until the message is confirmed (True), or refused when it cannot have been stored (False)."""
        body = build_message(self.stream, index)
        append_event(self.api.log_path, operation="attempt", index=index, checksum=zlib.crc32(body), size=len(body))
        while True:
            response = self.api.call_api("POST", self.url, body, str(index))
            if response.status in (200, 201):
                message_id = json.loads(response.body)["id"]
                self.api.record_response("post", response, index=index, id=message_id)
                self.pending_ids[message_id] = index
                return True
            is_refused = response.status in REFUSAL_STATUSES and not may_be_stored
            self.api.record_response("post", response, index=index, is_refused=is_refused)
            time.sleep(RETRY_INTERVAL_S)
            if is_refused:
                return False
            may_be_stored = True

    def poll_states(self) -> None:
        """Records the states of the oldest pending messages, at most once a second."""
        if time.monotonic() < self.next_poll_time:
            return
        self.next_poll_time = time.monotonic() + 1
        while self.pending_ids:
            message_id, index = next(iter(self.pending_ids.items()))
            response = self.api.call_api("GET", f"{self.url}/{message_id}")
            fields = json.loads(response.body) if response.status == 200 else {}
            state = "acknowledged" if fields.get("acknowledged") else fields.get("state")
            if fields.get("may_have_arrived"):
                state = "may_have_arrived"
            is_final = response.status == 404 or state in ("acknowledged", "expired")
            self.api.record_response("state", response, index=index, id=message_id, state=state, is_final=is_final)
            if not is_final:
                return
            del self.pending_ids[message_id]

    def produce_messages(self) -> None:
        index = max((event["index"] for event in self.events), default=0)
        if index and not any(event.get("is_refused") and event["index"] == index for event in self.events):
            self.post_message(index, may_be_stored=True)
        interval_s = self.stream.mean_bytes * 8 / 1000 / self.stream.rate_kbit
        while not is_stop_requested(self.directory):
            index += 1
            due_time = time.monotonic() + interval_s
            is_confirmed = self.post_message(index, may_be_stored=False)
            self.poll_states()
            time.sleep(max(0, due_time - time.monotonic()))
            if is_confirmed and random.random() < 0.2:
                self.post_message(index, may_be_stored=True)
        while self.pending_ids:
            self.poll_states()
            time.sleep(RETRY_INTERVAL_S)
        (self.directory / f"{self.stream.name}.drained").touch()


def consume_messages(stream: Stream, directory: Path) -> None:
    api = ApiConnection(directory / f"{stream.name}.received")
    url = f"/v1/inbox/{stream.sender}/audit"
    pause_time = 0.0
    while True:
        if stream.read_pause_s and time.monotonic() > pause_time:
            time.sleep(stream.read_pause_s)
            pause_time = time.monotonic() + 1
        response = api.call_api("GET", f"{url}?timeout_ms=5000")
        if response.status == 200:
            fields = {
                "index": int.from_bytes(response.body[:INDEX_BYTES], "big"),
                "id": response.headers["Kestrel-Message-Id"],
            }
            api.record_response(
                "get",
                response,
                checksum=zlib.crc32(response.body),
                expired_count=int(response.headers.get("Kestrel-Expired-Count", 0)),
                follows_gap="Kestrel-Gap" in response.headers,
                **fields,
            )
            response = api.call_api("DELETE", f"{url}/{fields['id']}")
            api.record_response("delete", response, **fields)
        elif response.status not in (204, NO_RESPONSE):
            api.record_response("get", response)
        if response.status != 204:
            time.sleep(RETRY_INTERVAL_S)


def run_streams(plan: Plan, node: str, directory: Path) -> None:
    def start_thread(target: Callable[..., None], *arguments: Any) -> None:
        threading.Thread(target=target, args=arguments).start()

    for stream in plan.streams:
        if stream.sender == node:
            start_thread(Producer(stream, directory).produce_messages)
        if stream.receiver == node:
            start_thread(consume_messages, stream, directory)


def wait_until_drained(
    streams: list[Stream], directory: Path, timeout_s: float, check_clients: Callable[[], None] = lambda: None
) -> None:
    """Returns when every message of streams has a final state, or after timeout_s. The checker reports the rest."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline and not all((directory / f"{item.name}.drained").exists() for item in streams):
        check_clients()
        time.sleep(RETRY_INTERVAL_S)
