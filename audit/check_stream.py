"""Checks one bulk stream against P3. All times are on one clock."""

import bisect
import collections
import itertools
import operator

from audit.api import NO_RESPONSE
from audit.availability import Pair, find_fault_intervals, find_working_intervals
from audit.bulk_client import CONFLICT_OFFSET, REFUSAL_STATUSES
from audit.findings import Findings, describe_time
from audit.intervals import IntervalSet
from audit.plan import Stream
from audit.record import SECOND, Event, Fault

ALLOWED_STATUSES = {
    "post": (200, 201, *REFUSAL_STATUSES),
    "state": (200, 404),
    "get": (200,),
    "delete": (204,),
    "repeat": (200, 201, 422, *REFUSAL_STATUSES),
    "retry": (200,),
    "redirect": (200,),
}
UNAVAILABLE_STATUSES = (NO_RESPONSE, 503)
LIFETIME_TOLERANCE = 2 * SECOND
STORE_REOPEN_TIME = 2 * SECOND
MAX_UNAVAILABLE_TIME = 30 * SECOND  # After a fault of the disk, or a restart.
MAX_STALL_TIME = 12 * SECOND  # Within the drones' lifetime.
MIN_LINK_RATE_KBIT = 5000  # More than a node's real-time traffic.
MIN_GOODPUT_BYTES_PER_SECOND = 12_500


def group_by_index(events: list[Event], operation: str) -> dict[int, list[Event]]:
    groups = collections.defaultdict(list)
    for event in events:
        if event["operation"] == operation and "index" in event:
            groups[event["index"]].append(event)
    return groups


def is_conflict(event: Event) -> bool:
    return bool(event.get("index", 0) // CONFLICT_OFFSET == 1)


def is_store_fault(fault: Fault) -> bool:
    return fault.is_downtime or fault.kind in ("disk_full", "read_errors")


def find_capacity_intervals(pair: Pair) -> IntervalSet:
    """Returns the times at which both stores worked, and a link or a route had capacity in each direction."""
    faults = find_fault_intervals(pair.faults, lambda f: is_store_fault(f) or f.kind.startswith("overload_"))
    links = find_working_intervals(pair.forward_links, MIN_LINK_RATE_KBIT)
    return ((links & find_working_intervals(pair.reverse_links, MIN_LINK_RATE_KBIT)) | pair.relayed_intervals) - faults


class StreamChecker:
    def __init__(self, stream: Stream, lifetime: int, sent: list[Event], received: list[Event], pair: Pair):
        self.stream = stream
        self.lifetime = lifetime
        self.sent = sent
        self.received = [event for event in received if not is_conflict(event)]
        self.conflict_deliveries = [event for event in received if is_conflict(event) and event["operation"] == "get"]
        self.pair = pair
        self.faults = pair.faults
        self.repeats = group_by_index(sent, "repeat")
        self.retries = group_by_index(sent, "retry")
        self.findings = Findings()
        self.attempts = group_by_index(sent, "attempt")
        self.posts = group_by_index(sent, "post")
        self.states = group_by_index(sent, "state")
        self.deliveries = group_by_index(self.received, "get")
        self.delivered_indexes = sorted(self.deliveries)
        self.confirmations = {
            index: confirmations
            for index, posts in self.posts.items()
            if (confirmations := [post for post in posts if "id" in post])
        }
        self.disk_losses = [fault for fault in self.faults if fault.is_disk_loss]

    def add_violation(self, kind: str, event: Event, evidence: str) -> None:
        subject = f"{self.stream.name} message {event.get('index')} ({event.get('id')})"
        self.findings.add_violation(kind, f"{subject} {describe_time(event['end'], self.faults)}: {evidence}")

    def find_disk_losses(self, node: str, first: Event, last: Event) -> list[Fault]:
        return [loss for loss in self.disk_losses if loss.node == node and loss.overlaps(first["start"], last["end"])]

    def may_have_two_ids(self, index: int) -> bool:
        """The sender lost its idempotency keys between two posts of the message."""
        posts = self.posts[index] + self.repeats[index]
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
        if self.stream.has_retries:  # The sender retries until the message arrives.
            return "lost_with_sender_disk" if self.find_erasure(index) else None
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
        states = [event["state"] for event in self.states[index] if event["state"]]
        return "expired" in states or states[-1:] == ["may_have_arrived"]

    def may_be_retried(self, index: int, time: int) -> bool:
        """The sender saw the message expire before time. A power loss may have kept its retry out of the record."""
        expiries = [event for event in self.states[index] if event["state"] in ("expired", "may_have_arrived")]
        return self.stream.has_retries and any(event["start"] < time for event in expiries)

    def is_state_erased(self, state: Event, delivery: Event) -> bool:
        """The sender reported state, and returned to an earlier disk before delivery."""
        losses = self.find_disk_losses(self.stream.sender, state, delivery)
        return any(loss.snapshot_time < state["end"] for loss in losses)

    def is_acknowledgement_erased(self, previous: Event, delivery: Event) -> bool:
        """The receiver lost its disk, and the sender had not recorded the acknowledgement."""
        for loss in self.find_disk_losses(self.stream.receiver, previous, delivery):
            could_vouch = any(
                event["state"] == "acknowledged"
                and event["id"] == delivery["id"]
                and event["end"] < loss.start
                and not self.is_state_erased(event, delivery)
                for event in self.states[delivery["index"]]
            )
            if not could_vouch:
                return True
        return False

    def is_second_id_allowed(self, previous: Event, delivery: Event) -> bool:
        """Both ends lost their record of the idempotency key."""
        return self.may_have_two_ids(delivery["index"]) and bool(
            self.find_disk_losses(self.stream.receiver, previous, delivery)
        )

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
                if (event["operation"], event["status"]) == ("post", 429) and not event["retry_after"]:
                    self.add_violation("P3.status", event, "429 has no Retry-After")
                if event["status"] == 503 and not any(
                    is_store_fault(fault) and fault.overlaps(event["start"] - MAX_UNAVAILABLE_TIME, event["end"])
                    for fault in self.faults
                ):
                    self.add_violation("P3.unavailable", event, f"{event['operation']} returned 503 on a working disk")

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
        # Only a rollback with a reboot cannot be told from a power loss.
        is_provable = is_wiped or any(loss and not loss.is_reboot for loss in erasures)
        is_reported = delivery["follows_gap"] or (not is_provable and "Kestrel-Gap-Unverified" in delivery["marks"])
        if erasures and len(missing) > delivery["expired_count"] and not is_reported:
            self.add_violation("P3.unreported_gap", delivery, f"{len(missing)} messages are lost, but no Kestrel-Gap")
        first_post = self.posts[previous["index"]][0] if self.posts[previous["index"]] else previous
        if delivery["expired_count"] != len(missing) and not self.find_disk_losses(
            self.stream.sender, first_post, delivery
        ):
            evidence = f"Kestrel-Expired-Count is {delivery['expired_count']}, expected {len(missing)}"
            self.add_violation("P3.expired_count", delivery, evidence)

    def check_deliveries(self, events: list[Event]) -> None:
        """events are those of one reader."""
        previous: Event | None = None
        is_acknowledged = False
        highest_index = 0
        latest_deliveries: dict[int, Event] = {}
        for event in events:
            if event["operation"] == "delete":
                is_acknowledged = event["status"] == 204
            if event["operation"] != "get" or event["status"] != 200:
                continue
            index = event["index"]
            self.check_content(event)
            earlier = latest_deliveries.get(index)
            if earlier is None:
                self.findings.counts["bulk.delivered"] += 1
                self.findings.counts["bulk.delivered_after_retry"] += self.may_be_retried(index, event["end"])
                self.findings.counts["bulk.delivered_bytes"] += sum(item["size"] for item in self.attempts[index][:1])
                is_reposted = bool(self.repeats[index]) and self.may_have_two_ids(index)
                if index < highest_index and not (is_reposted or self.may_be_retried(index, event["end"])):
                    self.add_violation("P3.reordered", event, f"it followed message {highest_index}")
                elif previous and not self.stream.has_retries:
                    self.check_gap_report(previous, event)
            elif earlier["id"] != event["id"] and self.is_second_id_allowed(earlier, event):
                self.findings.counts["bulk.reposted_after_sender_disk_loss"] += 1
            elif earlier is previous and not is_acknowledged:
                self.findings.counts["bulk.repeated_before_acknowledgement"] += 1
            elif event["is_marked_as_repeat"] and self.is_acknowledgement_erased(earlier, event):
                self.add_violation("P3.repeat_after_disk_loss", event, "it has Kestrel-Possible-Repeat")
            else:
                self.add_violation(
                    "P3.duplicate", event, f"it was delivered {describe_time(earlier['end'], self.faults)}"
                )
            previous = latest_deliveries[index] = event
            is_acknowledged = False
            highest_index = max(highest_index, index)

    def is_lifetime_unknown(self, post: Event, state: Event) -> bool:
        """state has the mark, for which audit.check_marks requires a reboot, and a wall clock stepped since post."""
        steps = (fault for fault in self.faults if fault.kind == "clock_step")
        return bool(state["is_unverified"]) and any(step.overlaps(post["start"], state["end"]) for step in steps)

    def check_states(self, index: int) -> None:
        first_post, last_confirmation = self.posts[index][0], self.confirmations[index][-1]
        for event in self.states[index]:
            if event["state"] in ("expired", "may_have_arrived"):
                # After both ends have lost a disk, the receiver may not know what it had.
                is_forgotten = event["state"] == "may_have_arrived" and all(
                    self.find_disk_losses(node, first_post, event)
                    for node in (self.stream.sender, self.stream.receiver)
                )
                is_early = event["end"] < first_post["start"] + self.lifetime - LIFETIME_TOLERANCE
                if is_early and not is_forgotten and not self.is_lifetime_unknown(first_post, event):
                    self.add_violation("P3.early_expiry", event, "it expired within its lifetime")
            elif event["state"] == "stored":
                retries = [retry for retry in self.retries[index] if retry["start"] < event["start"]]
                is_overdue = (
                    event["start"] > [last_confirmation, *retries][-1]["end"] + self.lifetime + LIFETIME_TOLERANCE
                )
                # A retry must wait for the receiver's answer if the first copy may have arrived.
                is_overdue &= not (retries and any(item["state"] == "may_have_arrived" for item in self.states[index]))
                is_overdue &= not event["is_unverified"]  # A rebooted sender cannot know that its wall clock is right.
                if is_overdue and not self.find_disk_losses(self.stream.receiver, first_post, event):
                    self.add_violation("P3.overdue", event, "it is neither delivered nor expired after its lifetime")
            elif event["state"] == "damaged":
                self.add_violation("P3.damaged", event, "it is reported as damaged, but no fault changes stored bytes")
            deliveries = [delivery for delivery in self.deliveries[index] if delivery["id"] == event["id"]]
            # The receiver discards the second id of a key whose first it has acknowledged.
            was_read = bool(deliveries) or (self.may_have_two_ids(index) and bool(self.deliveries[index]))
            if event["state"] == "acknowledged" and not was_read:
                self.add_violation("P3.wrong_state", event, "it is reported as acknowledged, but was never read")
            was_delivered = any(not self.stream.has_retries or item["end"] < event["start"] for item in deliveries)
            if event["state"] == "expired" and was_delivered:
                if any(loss.overlaps(first_post["start"], event["end"]) for loss in self.disk_losses):
                    self.findings.counts["bulk.read_but_expired_after_disk_loss"] += 1
                else:
                    self.add_violation("P3.wrong_state", event, "it is reported as expired, but was delivered")

    def check_repeated_key(self, index: int) -> None:
        first = self.confirmations[index][0]
        for event in self.posts[index] + self.repeats[index]:
            if event["start"] <= first["start"] or event["status"] in UNAVAILABLE_STATUSES:
                continue
            if self.find_disk_losses(self.stream.sender, self.posts[index][0], event):
                continue
            is_same = event["status"] == 200 and event["id"] == first["id"]
            is_rejected = event["status"] == 422 and event.get("is_conflict")
            if not (is_same or is_rejected or (event["status"] == 507 and self.is_disk_full(event))):
                self.add_violation("P3.idempotency", event, f"its key had id {first['id']}, and got {event['status']}")
            restarts = [fault for fault in self.faults if fault.is_restart and fault.node == self.stream.sender]
            if any(fault.overlaps(first["end"], event["start"]) for fault in restarts):
                self.findings.counts["bulk.keys_repeated_across_restart"] += 1

    def check_conflicts(self) -> None:
        for event in self.conflict_deliveries:
            posts = self.posts[event["index"] - CONFLICT_OFFSET]
            if not (posts and self.find_disk_losses(self.stream.sender, posts[0], event)):
                self.add_violation("P3.idempotency", event, "a second body under one key was delivered")

    def check_progress(self, intervals: IntervalSet, waiting_states: tuple[str, ...]) -> None:
        """The sender polls only its oldest message, which must not stay in one of waiting_states during intervals."""
        for index, states in self.states.items():
            if not states:  # A delivery that was never posted has no attempt either.
                continue
            limit = MAX_STALL_TIME + self.attempts[index][0]["size"] * SECOND // MIN_GOODPUT_BYTES_PER_SECOND
            for state, group in itertools.groupby(states, operator.itemgetter("state")):
                events = list(group)
                if state in waiting_states and events[-1]["start"] - events[0]["end"] > limit:
                    for start, end in intervals & IntervalSet([(events[0]["end"], events[-1]["start"])]):
                        if end - start > limit:
                            self.add_violation("P3.stalled", events[-1], f"it waited {(end - start) / SECOND:.1f} s")

    def check_confirmations(self) -> None:
        for index, confirmations in self.confirmations.items():
            self.findings.counts["bulk.confirmed"] += 1
            self.check_states(index)
            self.check_repeated_key(index)
            if self.deliveries[index]:
                continue
            if reason := self.explain_absence(index):
                self.findings.counts[f"bulk.{reason}"] += 1
            else:
                last_state = self.states[index][-1]["state"] if self.states[index] else "not queried"
                self.add_violation("P3.lost", confirmations[-1], f"it never arrived; last state: {last_state}")


def check_stream(stream: Stream, lifetime: int, sent: list[Event], received: list[Event], pair: Pair) -> Findings:
    checker = StreamChecker(stream, lifetime, sent, received, pair)
    checker.check_responses()
    checker.check_deliveries(checker.received)
    checker.check_confirmations()
    checker.check_conflicts()
    checker.check_progress(find_capacity_intervals(pair), ("stored",))
    return checker.findings
