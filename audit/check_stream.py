"""Checks one bulk stream against P3, with the exceptions that docs/bulk.md states for the loss of a disk."""

import bisect
import collections

from audit.bulk_client import NO_RESPONSE, REFUSAL_STATUSES
from audit.findings import Findings, describe_time
from audit.plan import Stream
from audit.record import SECOND, Event, Fault

ALLOWED_STATUSES = {"post": (200, 201, *REFUSAL_STATUSES), "state": (200, 404), "get": (200,), "delete": (204,)}
UNAVAILABLE_STATUSES = (NO_RESPONSE, 503)
LIFETIME_TOLERANCE = 2 * SECOND
STORE_REOPEN_TIME = 2 * SECOND
INBOX_OPEN_TIME = 5 * SECOND  # After a start, the inbox opens this late if the sender is unreachable.


def group_by_index(events: list[Event], operation: str) -> dict[int, list[Event]]:
    groups = collections.defaultdict(list)
    for event in events:
        if event["operation"] == operation and "index" in event:
            groups[event["index"]].append(event)
    return groups


class StreamChecker:
    def __init__(self, stream: Stream, lifetime: int, sent: list[Event], received: list[Event], faults: list[Fault]):
        """faults holds those of both ends of stream."""
        self.stream = stream
        self.lifetime = lifetime
        self.sent = sent
        self.received = received
        self.faults = faults
        self.findings = Findings()
        self.attempts = group_by_index(sent, "attempt")
        self.posts = group_by_index(sent, "post")
        self.states = group_by_index(sent, "state")
        self.deliveries = group_by_index(received, "get")
        self.delivered_indexes = sorted(self.deliveries)
        self.confirmations = {
            index: confirmations
            for index, posts in self.posts.items()
            if (confirmations := [post for post in posts if "id" in post])
        }
        self.disk_losses = [fault for fault in faults if fault.is_disk_loss]

    def add_violation(self, kind: str, event: Event, evidence: str) -> None:
        subject = f"{self.stream.name} message {event.get('index')} ({event.get('id')})"
        self.findings.add_violation(kind, f"{subject} {describe_time(event['end'], self.faults)}: {evidence}")

    def find_disk_losses(self, node: str, first: Event, last: Event) -> list[Fault]:
        return [loss for loss in self.disk_losses if loss.node == node and loss.overlaps(first["start"], last["end"])]

    def may_have_two_ids(self, index: int) -> bool:
        """The sender lost its idempotency keys between two posts of the message."""
        posts = self.posts[index]
        return bool(posts and self.find_disk_losses(self.stream.sender, posts[0], posts[-1]))

    def find_next_delivery(self, index: int) -> Event | None:
        position = bisect.bisect_right(self.delivered_indexes, index)
        return self.deliveries[self.delivered_indexes[position]][0] if position < len(self.delivered_indexes) else None

    def find_erasure(self, index: int) -> Fault | None:
        """Returns the fault that removed the message from the sender's disk."""
        first, last = self.confirmations[index][0], self.confirmations[index][-1]
        stored_time = (last if self.may_have_two_ids(index) else first)["end"]
        for loss in self.disk_losses:
            if loss.node == self.stream.sender and loss.end > last["start"] and loss.snapshot_time < stored_time:
                return loss
        return None

    def explain_absence(self, index: int) -> str | None:
        """Returns why a confirmed message may be missing, or None if it is lost."""
        if self.is_expired(index):
            return "expired"
        erasure, successor = self.find_erasure(index), self.find_next_delivery(index)
        if erasure is None:
            return None
        if successor is None or any(post["end"] > erasure.start for post in self.posts[successor["index"]]):
            return "lost_with_sender_disk"
        # A later message left the sender before the erasure, so this one was skipped, and the erasure took its state.
        was_report_lost = self.find_disk_losses(self.stream.receiver, self.posts[index][0], successor)
        return "expired" if successor["expired_count"] or was_report_lost else None

    def is_expired(self, index: int) -> bool:
        return any(event["state"] == "expired" for event in self.states[index])

    def is_state_erased(self, state: Event, delivery: Event) -> bool:
        """The sender reported state, and returned to an earlier disk before delivery."""
        losses = self.find_disk_losses(self.stream.sender, state, delivery)
        return any(loss.snapshot_time < state["end"] for loss in losses)

    def was_unreachable_after(self, restart: Fault) -> bool:
        """Another fault may have kept the sender's watermarks from the receiver until its inbox opened."""
        return any(
            fault.overlaps(restart.end, restart.end + INBOX_OPEN_TIME)
            for fault in self.faults
            # The loss of LTE alone, which recurs, leaves the peer reachable.
            if fault is not restart and fault.kind != "disk_full" and fault.medium != "lte"
        )

    def is_repeat_allowed(self, previous: Event, delivery: Event) -> bool:
        """The receiver lost its disk, and the sender was away at each start or had not recorded the acknowledgement."""
        for loss in self.find_disk_losses(self.stream.receiver, previous, delivery):
            was_away = self.was_unreachable_after(loss) and all(
                self.was_unreachable_after(fault)
                for fault in self.faults
                if fault.is_restart and fault.node == loss.node and loss.end < fault.end < delivery["end"]
            )
            could_vouch = any(
                event["state"] == "acknowledged"
                and event["id"] == delivery["id"]
                and event["end"] < loss.start
                and not self.is_state_erased(event, delivery)
                for event in self.states[delivery["index"]]
            )
            if not could_vouch or (was_away and loss.kind == "rollback"):
                return True
        return False

    def is_disk_full(self, event: Event) -> bool:
        start = event["start"] - STORE_REOPEN_TIME
        return any(fault.kind == "disk_full" and fault.overlaps(start, event["end"]) for fault in self.faults)

    def check_responses(self) -> None:
        for event in self.sent + self.received:
            if "status" in event:
                self.findings.counts[f"bulk.{event['operation']}.{event['status']}"] += 1
                if event["status"] == 507 and event["operation"] != "post" and self.is_disk_full(event):
                    continue
                if event["status"] not in ALLOWED_STATUSES[event["operation"]] + UNAVAILABLE_STATUSES:
                    self.add_violation("P3.status", event, f"{event['operation']} returned {event['status']}")

    def check_content(self, delivery: Event) -> None:
        index = delivery["index"]
        if not self.attempts[index] or self.attempts[index][0]["checksum"] != delivery["checksum"]:
            self.add_violation("P3.corrupt", delivery, "no message with this checksum was posted")
        elif any(post.get("is_refused") for post in self.posts[index]):
            self.add_violation("P3.refused_but_delivered", delivery, "the post was refused")
        elif index in self.confirmations and not self.may_have_two_ids(index):
            expected_id = self.confirmations[index][0]["id"]
            if delivery["id"] != expected_id:
                self.add_violation("P3.id", delivery, f"the sender confirmed it as {expected_id}")

    def check_gap_report(self, previous: Event, delivery: Event) -> None:
        """Checks that the reader is told of the confirmed messages that are missing between two deliveries."""
        missing = [index for index in range(previous["index"] + 1, delivery["index"]) if index in self.confirmations]
        if self.find_disk_losses(self.stream.receiver, previous, delivery) or any(self.deliveries[i] for i in missing):
            return
        erasures = [self.find_erasure(i) for i in missing if self.explain_absence(i) == "lost_with_sender_disk"]
        is_wiped = any(loss and loss.kind == "wipe" for loss in erasures)
        if is_wiped and len(missing) > delivery["expired_count"] and not delivery["follows_gap"]:
            self.add_violation("P3.unreported_gap", delivery, f"{len(missing)} messages were wiped, but no Kestrel-Gap")
        first_post = self.posts[previous["index"]][0] if self.posts[previous["index"]] else previous
        if delivery["expired_count"] != len(missing) and not self.find_disk_losses(
            self.stream.sender, first_post, delivery
        ):
            evidence = f"Kestrel-Expired-Count is {delivery['expired_count']}, expected {len(missing)}"
            self.add_violation("P3.expired_count", delivery, evidence)

    def check_deliveries(self) -> None:
        previous: Event | None = None
        is_acknowledged = False
        highest_index = 0
        latest_deliveries: dict[int, Event] = {}
        for event in self.received:
            if event["operation"] == "delete":
                is_acknowledged = event["status"] == 204
            if event["operation"] != "get" or event["status"] != 200:
                continue
            index = event["index"]
            self.check_content(event)
            earlier = latest_deliveries.get(index)
            if earlier is None:
                self.findings.counts["bulk.delivered"] += 1
                self.findings.counts["bulk.delivered_bytes"] += sum(item["size"] for item in self.attempts[index][:1])
                if index < highest_index:
                    self.add_violation("P3.reordered", event, f"it followed message {highest_index}")
                elif previous:
                    self.check_gap_report(previous, event)
            elif earlier["id"] != event["id"] and self.may_have_two_ids(index):
                self.findings.counts["bulk.reposted_after_sender_disk_loss"] += 1
            elif earlier is previous and not is_acknowledged:
                self.findings.counts["bulk.repeated_before_acknowledgement"] += 1
            elif self.is_repeat_allowed(earlier, event):
                self.findings.counts["bulk.repeated_after_receiver_disk_loss"] += 1
            else:
                self.add_violation(
                    "P3.duplicate", event, f"it was delivered {describe_time(earlier['end'], self.faults)}"
                )
            previous = latest_deliveries[index] = event
            is_acknowledged = False
            highest_index = max(highest_index, index)

    def check_states(self, index: int) -> None:
        first_post, last_confirmation = self.posts[index][0], self.confirmations[index][-1]
        for event in self.states[index]:
            if event["state"] in ("expired", "may_have_arrived"):
                if event["end"] < first_post["start"] + self.lifetime - LIFETIME_TOLERANCE:
                    self.add_violation("P3.early_expiry", event, "it expired within its lifetime")
            elif event["state"] == "stored":
                is_overdue = event["start"] > last_confirmation["end"] + self.lifetime + LIFETIME_TOLERANCE
                if is_overdue and not self.find_disk_losses(self.stream.receiver, first_post, event):
                    self.add_violation("P3.overdue", event, "it is neither delivered nor expired after its lifetime")
            was_delivered = any(delivery["id"] == event["id"] for delivery in self.deliveries[index])
            if event["state"] == "acknowledged" and not was_delivered:
                self.add_violation("P3.wrong_state", event, "it is reported as acknowledged, but was never read")
            if event["state"] == "expired" and was_delivered:
                if any(loss.overlaps(first_post["start"], event["end"]) for loss in self.disk_losses):
                    self.findings.counts["bulk.read_but_expired_after_disk_loss"] += 1
                else:
                    self.add_violation("P3.wrong_state", event, "it is reported as expired, but was delivered")

    def check_confirmations(self) -> None:
        for index, confirmations in self.confirmations.items():
            self.findings.counts["bulk.confirmed"] += 1
            self.check_states(index)
            for repeat in confirmations[1:]:
                is_same = repeat["status"] == 200 and repeat["id"] == confirmations[0]["id"]
                if not is_same and not self.may_have_two_ids(index):
                    self.add_violation("P3.idempotency", repeat, f"its key already had id {confirmations[0]['id']}")
            if self.deliveries[index]:
                continue
            if reason := self.explain_absence(index):
                self.findings.counts[f"bulk.{reason}"] += 1
            else:
                last_state = self.states[index][-1]["state"] if self.states[index] else "not queried"
                self.add_violation("P3.lost", confirmations[-1], f"it never arrived; last state: {last_state}")


def check_stream(
    stream: Stream, lifetime: int, sent: list[Event], received: list[Event], faults: list[Fault]
) -> Findings:
    checker = StreamChecker(stream, lifetime, sent, received, faults)
    checker.check_responses()
    checker.check_deliveries()
    checker.check_confirmations()
    return checker.findings
