"""Checks the uploads to the role post: each reaches a post, in order there, and at most one copy lacks the mark."""

import dataclasses
import itertools
from pathlib import Path

from audit.availability import Pair, find_fault_intervals, load_pair
from audit.check_files import check_outbox
from audit.check_stream import StreamChecker, find_capacity_intervals
from audit.faults import DISK_KINDS
from audit.findings import Findings
from audit.intervals import unite_sets
from audit.link_faults import CUT_KINDS
from audit.plan import POST_ROLE, Plan, Stream
from audit.record import SECOND, Fault, read_events, read_faults


class RoleChecker(StreamChecker):
    """Its faults name every post as the role."""

    def check_reader(self, post: str, faults: list[Fault]) -> None:
        """The loss of another post's disk excuses no repeat at this one."""
        all_losses = self.disk_losses
        own_losses = [dataclasses.replace(fault, node=POST_ROLE) for fault in faults if fault.is_disk_loss]
        self.disk_losses = [loss for loss in all_losses if loss.node != POST_ROLE] + own_losses
        self.check_deliveries([event for event in self.received if event["node"] == post])
        self.disk_losses = all_losses

    def check_copies(self) -> None:
        """One post may hold the unmarked original while another gets a marked copy, so either can be read first."""
        losses = [fault for fault in self.faults if fault.kind == "destroy"]
        for index, deliveries in self.deliveries.items():
            self.findings.counts["role.delivered"] += bool(deliveries)
            self.findings.counts["role.read_on_two_posts"] += len({event["node"] for event in deliveries}) > 1
            originals = {event["node"]: event for event in deliveries if not event["is_marked_as_repeat"]}
            if len(originals) > 1 and not self.may_have_two_ids(index):
                self.add_violation("role.unmarked_repeat", deliveries[-1], f"{' and '.join(originals)} got it unmarked")
            self.findings.counts["role.delivered_after_post_loss"] += any(
                post["end"] < loss.start < delivery["end"]
                for loss, post, delivery in itertools.product(losses, self.posts[index][:1], deliveries[:1])
            )
        readers = [self.deliveries[index][0]["node"] for index in self.delivered_indexes]
        self.findings.counts["role.post_changes"] += sum(a != b for a, b in itertools.pairwise(readers))


def check_role_stream(plan: Plan, directory: Path, stream: Stream) -> Findings:
    posts = plan.list_readers(POST_ROLE)
    pairs = [load_pair(plan, directory, stream.sender, post) for post in posts]
    post_faults = [dataclasses.replace(f, node=POST_ROLE) for post in posts for f in read_faults(directory, post)]
    sent, received = (read_events(directory / f"{stream.name}.{suffix}") for suffix in ("sent", "received"))
    lifetime = int(plan.nodes[stream.sender].lifetime_s * SECOND)
    pair = Pair([], [], read_faults(directory, stream.sender) + post_faults)
    checker = RoleChecker(stream, lifetime, sent, received, pair)
    checker.check_responses()
    for post in posts:
        checker.check_reader(post, read_faults(directory, post))
    checker.check_confirmations()
    checker.check_copies()
    # A sender stays for 30 s with a post that answers and stores nothing, and with one that has only a slow link.
    delays = find_fault_intervals(post_faults, lambda fault: fault.kind in (*DISK_KINDS, *CUT_KINDS))
    checker.check_progress(unite_sets(map(find_capacity_intervals, pairs)) - delays, ("stored", "delivered"))
    checker.findings.counts["bulk.delivered"] = checker.findings.counts["role.delivered"]
    return checker.findings


def check_role_uploads(plan: Plan, directory: Path) -> Findings:
    findings = Findings()
    for stream in (stream for stream in plan.streams if stream.receiver == POST_ROLE):
        findings.merge_findings(check_role_stream(plan, directory, stream))
    for transfer in (transfer for transfer in plan.transfers if transfer.receiver == POST_ROLE):
        sent, received = (read_events(directory / f"{transfer.name}.{suffix}") for suffix in ("sent", "received"))
        faults = [
            fault for node in (transfer.sender, *plan.list_readers(POST_ROLE)) for fault in read_faults(directory, node)
        ]
        findings.merge_findings(check_outbox(transfer, sent, received, faults))
    return findings
