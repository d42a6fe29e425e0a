"""Posts messages to a peer that never answers, removes that peer, and redirects them to the stream's receiver."""

import contextlib
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from audit.api import NO_RESPONSE, ApiConnection, Response
from audit.bulk_client import RETRY_INTERVAL_S, Producer
from audit.fleet import NodeOperator, format_table, run_command
from audit.plan import Stream
from audit.record import AuditError

MESSAGE_COUNT = 8  # Before the redirect, and again after it.
RESTART_PROBABILITY = 0.3  # After each step.
RELOAD_TIMEOUT_S = 60
RETIRED_PREFIX = "10.98.0.1/32"


def derive_public_key(private_key: str) -> str:
    result = subprocess.run(["kestrel", "pubkey"], input=private_key, capture_output=True, text=True, check=True)
    return result.stdout.strip()


def reload_peers(operator: NodeOperator, text: str, peer: str) -> None:
    """Loads the configuration text, and waits until the status agrees with it about peer."""
    operator.replace_config(text)
    deadline, is_signaled = time.monotonic() + RELOAD_TIMEOUT_S, False
    with operator.open_connection() as api:
        while time.monotonic() < deadline:
            if status := api.call_api("GET", "/v1/status").parse_body():
                if any(item["name"] == peer for item in status["peers"]) == (f'"{peer}"' in text):
                    return
                if not is_signaled:
                    os.kill(api.process_id, signal.SIGHUP)
                    is_signaled = True
            time.sleep(RETRY_INTERVAL_S)
    raise AuditError(f"the status did not follow the reload of {operator.config} within {RELOAD_TIMEOUT_S} s")


def call_until_accepted(api: ApiConnection, method: str, url: str, refusal_status: int) -> Response:
    """The store may apply a reload after the status shows it, and answers with refusal_status until then."""
    deadline = time.monotonic() + RELOAD_TIMEOUT_S
    while (response := api.call_api(method, url)).status in (refusal_status, NO_RESPONSE, 503):
        if time.monotonic() > deadline:
            break
        time.sleep(RETRY_INTERVAL_S)
    return response


def redirect_messages(
    stream: Stream,
    directory: Path,
    operator: NodeOperator,
    restart_daemon: Callable[[], None],
    generator: random.Random,
) -> None:
    producer = Producer(stream, directory, operator.socket_path)
    first_index = max((event.get("index", 0) for event in producer.events), default=0) + 1
    peer, text, url = f"retired-{first_index}", operator.config.read_text(), producer.url
    fields = {"name": peer, "public_key": derive_public_key(run_command("kestrel", "genkey"))}

    def finish_step() -> None:
        if generator.random() < RESTART_PROBABILITY:
            restart_daemon()
            producer.api.close()

    with contextlib.closing(producer.api):
        reload_peers(operator, f"{text}\n{format_table('peer', fields | {'allowed_ips': RETIRED_PREFIX})}", peer)
        call_until_accepted(producer.api, "GET", f"/v1/inbox/{peer}/{stream.api_name}", 404)
        producer.url = f"/v1/outbox/{peer}/{stream.api_name}"
        indexes = range(first_index, first_index + MESSAGE_COUNT)
        confirmed_indexes = [index for index in indexes if producer.post_message(index, may_be_stored=False)]
        finish_step()
        reload_peers(operator, text, peer)
        if confirmed_indexes:
            response = call_until_accepted(
                producer.api, "POST", f"/v1/bulk/redirect?from={peer}&to={stream.receiver}", 400
            )
            producer.api.record_response("redirect", response, index=first_index)
        finish_step()
        producer.url = url
        for index in confirmed_indexes[::2]:  # Their keys must have moved with them.
            producer.post_message(index, may_be_stored=True)
        for index in indexes:
            producer.post_message(index + MESSAGE_COUNT, may_be_stored=False)
