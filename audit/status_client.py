"""Records what a daemon reports in its status, and its peak memory."""

import contextlib
import re
import time
from pathlib import Path
from typing import Any

from audit.api import ApiConnection

POLL_INTERVAL_S = 1


def read_peak_memory_mib(process_id: int) -> float:
    with contextlib.suppress(OSError):  # The daemon was killed after its response.
        if match := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text()):
            return int(match[1]) / 1024
    return 0


def count_revocations(status: dict[str, Any]) -> int:
    policies = (status.get("membership") or {}).get("policies", [])
    return max((int(policy["revoked_count"]) for policy in policies), default=0)


def record_statuses(node: str, directory: Path) -> None:
    api = ApiConnection(directory / f"{node}.status")
    while True:
        response = api.call_api("GET", "/v1/status")
        if status := response.parse_body():
            api.record_response(
                "status",
                response,
                holding_peers=[peer["name"] for peer in status["peers"] if peer["command_state"] == "holding"],
                revoked_count=count_revocations(status),
                memory_mib=read_peak_memory_mib(api.process_id),
            )
        time.sleep(POLL_INTERVAL_S)
