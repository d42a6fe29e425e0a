"""An engine and two posts, as in scenarios/fault-post-dies.toml."""

import json
from pathlib import Path

from file_fleet import ApiFleet
from lab_driver import SOURCE_DIRECTORY, TIMEOUT_S

SENDER = "engine-1"
POSTS = ("post-1", "post-2")


class RoleFleet(ApiFleet):
    def __init__(self, rate_kbit=5000, loss=0.05):
        text = (SOURCE_DIRECTORY / "scenarios/fault-post-dies.toml").read_text()
        super().__init__(
            text.replace("count = 3", "count = 1")
            .replace("rate_kbit = 5000", f"rate_kbit = {rate_kbit}")
            .replace("loss = 0.05", f"loss = {loss}")
        )

    def get_inbox(self, post):
        return Path(self.read_node_config(post)["state_directory"], "inbox", SENDER)

    def get_message_state(self, message_id):
        return json.loads(self.send_request(SENDER, "GET", f"/v1/outbox/post/log/{message_id}")[2])

    def consume_message(self, post):
        """Reads and acknowledges the next message. Returns its id, its body, and whether it is a possible repeat."""
        status, headers, body = self.send_request(post, "GET", f"/v1/inbox/{SENDER}/log?timeout_ms={TIMEOUT_S * 1000}")
        if status != 200:
            raise AssertionError(f"the inbox of {post} returned status {status}: {body}")
        self.send_request(post, "DELETE", f"/v1/inbox/{SENDER}/log/{headers['Kestrel-Message-Id']}")
        return headers["Kestrel-Message-Id"], body, "Kestrel-Possible-Repeat" in headers
