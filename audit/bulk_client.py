"""Posts and consumes bulk messages through the local API, and records each response."""

import collections
import functools
import random
import time
import zlib
from collections.abc import Callable
from pathlib import Path

from audit.api import NO_RESPONSE, ApiConnection
from audit.plan import Plan, Stream
from audit.record import append_event, is_stop_requested, read_events

MAX_MESSAGE_BYTES = 4 << 20
INDEX_BYTES = 8
CONFLICT_OFFSET = 1 << 40  # Added to the index in a body that is posted under the key of another body.
REFUSAL_STATUSES = (429, 507)
MARK_HEADERS = ("Kestrel-Gap-Unverified", "Kestrel-Age-Unverified", "Kestrel-Stream-Start")
RETRY_INTERVAL_S = 0.2
OLD_KEY_PROBABILITY = 0.2


def build_message(stream: Stream, index: int) -> bytes:
    """Returns the same bytes for the same arguments. Sizes are exponential, and one in 200 is 64 times the mean."""
    generator = random.Random(f"{stream.name}.{index}")
    size = stream.mean_bytes * (64 if generator.random() < 0.005 else generator.expovariate(1))
    return index.to_bytes(INDEX_BYTES, "big") + generator.randbytes(min(int(size), MAX_MESSAGE_BYTES - INDEX_BYTES))


def get_overload_path(directory: Path, node: str) -> Path:
    """While this file exists, node posts as fast as its daemon accepts."""
    return directory / f"{node}.bulk_overload"


class Producer:
    """Posts a stream's messages, and follows each to its final state. It resumes from its own record."""

    def __init__(self, stream: Stream, directory: Path, socket_path: str = "") -> None:
        self.stream = stream
        self.directory = directory
        self.url = f"/v1/outbox/{stream.receiver}/{stream.api_name}"
        self.api = ApiConnection(directory / f"{stream.name}.sent", socket_path)
        self.events = read_events(self.api.log_path)
        posts = [event for event in self.events if event["operation"] == "post" and "id" in event]
        repeated_indexes = {event["index"] for event in self.events if event["operation"] == "repeat_attempt"}
        self.old_indexes = list({event["index"] for event in posts} - repeated_indexes)
        final_ids = {event["id"] for event in self.events if event.get("is_final")}
        self.pending_ids = collections.OrderedDict(
            (event["id"], event["index"]) for event in posts if event["id"] not in final_ids
        )
        # may_have_arrived is permanent if the receiver lost its record, so these are not polled until the drain.
        self.uncertain_ids: dict[str, int] = {}
        self.next_poll_time = 0.0

    def post_message(self, index: int, may_be_stored: bool) -> bool:
        """Posts until the message is confirmed (True), or refused when it cannot have been stored (False)."""
        body = build_message(self.stream, index)
        append_event(self.api.log_path, operation="attempt", index=index, checksum=zlib.crc32(body), size=len(body))
        while True:
            response = self.api.call_api("POST", self.url, body, str(index))
            if response.status in (200, 201):
                message_id = response.parse_body()["id"]
                self.api.record_response("post", response, index=index, id=message_id)
                self.pending_ids[message_id] = index
                return True
            is_refused = response.status in REFUSAL_STATUSES and not may_be_stored
            retry_after = response.headers.get("Retry-After")
            self.api.record_response("post", response, index=index, is_refused=is_refused, retry_after=retry_after)
            time.sleep(RETRY_INTERVAL_S)
            if is_refused:
                return False
            may_be_stored = True

    def repeat_old_key(self) -> None:
        """Posts an earlier key once more, with its body or another. Restarts may have happened since its first use."""
        index = self.old_indexes.pop(random.randrange(len(self.old_indexes) - 1))
        is_conflict = random.random() < 0.5
        append_event(self.api.log_path, operation="repeat_attempt", index=index, end=time.monotonic_ns())
        body = build_message(self.stream, index + CONFLICT_OFFSET * is_conflict)
        response = self.api.call_api("POST", self.url, body, str(index))
        message_id = response.parse_body().get("id")
        self.api.record_response("repeat", response, index=index, id=message_id, is_conflict=is_conflict)

    def poll_states(self) -> None:
        """Records the states of the oldest pending messages, at most once a second."""
        if time.monotonic() < self.next_poll_time:
            return
        self.next_poll_time = time.monotonic() + 1
        for _ in range(len(self.pending_ids)):
            message_id, index = next(iter(self.pending_ids.items()))
            response = self.api.call_api("GET", f"{self.url}/{message_id}")
            fields = response.parse_body()
            state = "acknowledged" if fields.get("acknowledged") else fields.get("state")
            if fields.get("may_have_arrived"):
                state = "may_have_arrived"
            if fields.get("damaged"):
                state = "damaged"
            needs_retry = self.stream.has_retries and state in ("expired", "may_have_arrived")
            is_final = response.status == 404 or state in ("acknowledged", "expired", "damaged") and not needs_retry
            flags = {"is_final": is_final, "is_unverified": bool(fields.get("lifetime_unverified"))}
            self.api.record_response("state", response, index=index, id=message_id, state=state, **flags)
            if needs_retry:
                url = f"/v1/bulk/retry?peer={self.stream.receiver}&stream={self.stream.api_name}&id={message_id}"
                response = self.api.call_api("POST", url)
                self.api.record_response("retry", response, index=index, count=response.parse_body().get("count"))
                self.pending_ids.move_to_end(message_id)
                continue
            if state == "may_have_arrived":
                self.uncertain_ids[message_id] = index
            elif not is_final:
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
            if not get_overload_path(self.directory, self.stream.sender).exists() or self.stream.has_retries:
                time.sleep(max(0, due_time - time.monotonic()))
            if is_confirmed and random.random() < 0.2:
                self.post_message(index, may_be_stored=True)
            if is_confirmed and self.stream.has_retries:
                self.old_indexes.append(index)
                if len(self.old_indexes) > 1 and random.random() < OLD_KEY_PROBABILITY:
                    self.repeat_old_key()
        self.drain_messages()

    def drain_messages(self) -> None:
        self.pending_ids.update(self.uncertain_ids)
        while self.pending_ids:
            self.poll_states()
            time.sleep(RETRY_INTERVAL_S)
        (self.directory / f"{self.stream.name}.drained").touch()


def drain_redirected_stream(stream: Stream, directory: Path) -> None:
    while not is_stop_requested(directory):
        time.sleep(RETRY_INTERVAL_S)
    Producer(stream, directory).drain_messages()


def consume_messages(stream: Stream, node: str, directory: Path) -> None:
    api = ApiConnection(directory / f"{stream.name}.received")
    url = f"/v1/inbox/{stream.sender}/{stream.api_name}"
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
                "node": node,
            }
            api.record_response(
                "get",
                response,
                checksum=zlib.crc32(response.body),
                expired_count=int(response.headers.get("Kestrel-Expired-Count", 0)),
                follows_gap="Kestrel-Gap" in response.headers,
                is_marked_as_repeat="Kestrel-Possible-Repeat" in response.headers,
                marks=[header for header in MARK_HEADERS if header in response.headers],
                **fields,
            )
            response = api.call_api("DELETE", f"{url}/{fields['id']}")
            api.record_response("delete", response, **fields)
        elif response.status not in (204, NO_RESPONSE):
            api.record_response("get", response, node=node)
        if response.status != 204:
            time.sleep(RETRY_INTERVAL_S)


def build_stream_tasks(plan: Plan, node: str, directory: Path) -> list[Callable[[], None]]:
    tasks: list[Callable[[], None]] = []
    for stream in plan.streams:
        if stream.sender == node and stream.is_redirected:
            tasks.append(functools.partial(drain_redirected_stream, stream, directory))
        elif stream.sender == node:
            tasks.append(Producer(stream, directory).produce_messages)
        if node in plan.list_readers(stream.receiver):
            tasks.append(functools.partial(consume_messages, stream, node, directory))
    return tasks


def wait_until_drained(
    plan: Plan, senders: list[str], directory: Path, timeout_s: float, check_clients: Callable[[], None] = lambda: None
) -> bool:
    """Waits up to timeout_s until every message and file of senders has a final state. Returns whether it has."""
    names = [stream.name for stream in plan.streams if stream.sender in senders]
    names += [transfer.name for transfer in plan.transfers if transfer.sender in senders]
    deadline = time.monotonic() + timeout_s
    while not all((directory / f"{name}.drained").exists() for name in names):
        if time.monotonic() > deadline:
            return False
        check_clients()
        time.sleep(RETRY_INTERVAL_S)
    return True
