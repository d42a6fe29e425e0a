"""Checks one UDP flow against P1, P2 and P4. All times are on one clock."""

import bisect
import itertools
import math
import statistics
from collections.abc import Iterator

from audit.availability import ANY_DELAY_MS, SETTLE_TIME, Pair, find_fault_intervals, find_working_intervals
from audit.findings import Findings, describe_time
from audit.intervals import IntervalSet, unite_sets
from audit.links import LinkHistory
from audit.plan import CLASSES, Flow
from audit.record import MILLISECOND, SECOND, Event, Packet

FAST_DELAY_RATIO = 0.75
MAX_UNAMBIGUOUS_ROUND_TRIP_MS = 450
MAX_MISS_RATIO = 0.001
MAX_VOICE_MISS_RATIO = 0.03
MAX_COMMAND_GAP = 500 * MILLISECOND
MAX_BLACKOUTS = {"command": SECOND, "voice": SECOND, "position": 2 * SECOND, "video": 3 * SECOND}
MIN_BLACKOUT_PACKET_COUNT = 8  # At 30% loss and without repair, a run this long has a probability of 0.00007.
MIN_RATE_KBIT = 256  # A slower IP link may lack the capacity for a node's commands, voice and positions.
VIDEO_CAPACITY_RATIO = 2
MAX_REPORT_DELAY = 5 * SECOND
SLOW_PATH_MARGIN_MS = 100
MIN_SAMPLE_COUNT = 20


def exceeds_miss_ratio(miss_count: int, packet_count: int, max_ratio: float = MAX_MISS_RATIO) -> bool:
    return miss_count > math.ceil(max_ratio * packet_count)


class FlowChecker:
    def __init__(self, flow: Flow, sent: list[Packet], received: list[Packet], pair: Pair) -> None:
        self.flow = flow
        self.sent = sent
        self.send_times = [time for _, time, _ in sent]
        self.received = received
        self.pair = pair
        self.findings = Findings()
        self.deadline = flow.deadline_ms * MILLISECOND
        self.arrival_times: dict[int, int] = {}
        links = [link for link in pair.forward_links if link.medium_type != "serial" or flow.traffic_class == "command"]
        self.fast_links = [(link, self.find_fast_intervals(link, links)) for link in links]
        self.fast_intervals = unite_sets(intervals for _, intervals in self.fast_links)
        self.fast_route_intervals = unite_sets(
            intervals for delay_ms, intervals in pair.routes if delay_ms <= FAST_DELAY_RATIO * flow.deadline_ms
        )
        # Only the sender's overload of the same or a higher class may take a flow's capacity.
        kinds = [f"overload_{name}" for name in CLASSES[: CLASSES.index(flow.traffic_class) + 1]]
        overloads = find_fault_intervals(pair.faults, lambda fault: fault.kind in kinds and fault.node == flow.sender)
        self.uptime = (pair.find_uptime() - overloads).trim_intervals(SETTLE_TIME, self.deadline)

    @staticmethod
    def find_settled_intervals(links: list[LinkHistory], delay_ms: float, rate_kbit: float, margin: int) -> IntervalSet:
        """Returns the send times around which one of links was usable, from SETTLE_TIME before to margin after."""
        usable_sets = (link.find_usable_intervals(delay_ms, rate_kbit) for link in links)
        return unite_sets(intervals.trim_intervals(SETTLE_TIME, margin) for intervals in usable_sets)

    def find_fast_intervals(self, link: LinkHistory, links: list[LinkHistory]) -> IntervalSet:
        """Returns the send times at which link was fast, had a way back, and could be told from a slow link."""

        def find_intervals(histories: list[LinkHistory], delay_ms: float) -> IntervalSet:
            return self.find_settled_intervals(histories, delay_ms, 0, self.deadline)

        limit_ms = FAST_DELAY_RATIO * self.flow.deadline_ms
        delay_ms = max((state.delay_ms for state in link.states if state.delay_ms <= limit_ms), default=0)
        short_round_trips = find_intervals(self.pair.reverse_links, MAX_UNAMBIGUOUS_ROUND_TRIP_MS - delay_ms)
        comparisons = find_intervals([other for other in links if other is not link], ANY_DELAY_MS)
        ways_back = short_round_trips | (comparisons & find_intervals(self.pair.reverse_links, ANY_DELAY_MS))
        return find_intervals([link], limit_ms) & ways_back

    def add_violation(self, kind: str, time: int, evidence: str) -> None:
        self.findings.add_violation(kind, f"{self.flow.name} {describe_time(time, self.pair.faults)}: {evidence}")

    def get_age(self, packet: Packet) -> float:
        return self.arrival_times.get(packet[0], math.inf) - packet[1]

    def split_packets(self, intervals: IntervalSet) -> Iterator[list[Packet]]:
        """Yields the packets that were sent in each interval that has any."""
        for start, end in intervals:
            if packets := self.sent[
                bisect.bisect_left(self.send_times, start) : bisect.bisect_left(self.send_times, end)
            ]:
                yield packets

    def find_missed_runs(self, intervals: IntervalSet, max_age_ms: int) -> Iterator[list[Packet]]:
        for packets in self.split_packets(intervals):
            groups = itertools.groupby(packets, lambda packet: self.get_age(packet) > max_age_ms * MILLISECOND)
            yield from (list(run) for is_missed, run in groups if is_missed)

    def count_misses(self, condition: str, intervals: IntervalSet, max_age_ms: int) -> tuple[int, int]:
        miss_count = sum(map(len, self.find_missed_runs(intervals, max_age_ms)))
        if packet_count := sum(map(len, self.split_packets(intervals))):
            name = f"{self.flow.category}.{condition}"
            self.findings.counts.update({f"{name}.sent": packet_count, f"{name}.missed": miss_count})
        return miss_count, packet_count

    def check_age(self, sequence: int, send_time: int, arrival_time: int) -> None:
        age_ms = (arrival_time - send_time) / MILLISECOND
        if age_ms > self.flow.deadline_ms:
            has_fast_link = any(
                time in self.fast_intervals or time in self.fast_route_intervals for time in (send_time, arrival_time)
            )
            limit_ms = self.flow.deadline_ms if has_fast_link else self.flow.max_deadline_ms
            if age_ms > limit_ms:
                self.add_violation("P2.late", send_time, f"packet {sequence} took {age_ms:.2f} of {limit_ms} ms")

    def check_deliveries(self) -> None:
        sent_by_sequence = {packet[0]: packet for packet in self.sent}
        restarts = sorted((f.end, f.start) for f in self.pair.faults if f.is_restart and f.node == self.flow.receiver)
        highest_sequence = -1
        for sequence, arrival_time, checksum in self.received:
            if sequence not in sent_by_sequence:
                # A killed client may not have recorded its last packet.
                if sequence - 1 not in sent_by_sequence:
                    self.add_violation("P2.corrupt", arrival_time, f"packet {sequence} was never sent")
                continue
            _, send_time, expected_checksum = sent_by_sequence[sequence]
            if checksum != expected_checksum:
                self.add_violation("P2.corrupt", send_time, f"packet {sequence} has a different checksum")
            if not self.deadline:
                continue
            if sequence in self.arrival_times:
                kind = "P1.duplicate" if self.flow.traffic_class == "command" else "P2.duplicate"
                self.add_violation(kind, send_time, f"packet {sequence} arrived again")
            elif sequence < highest_sequence:
                self.add_violation("P2.reordered", send_time, f"packet {sequence} followed {highest_sequence}")
            highest_sequence = max(highest_sequence, sequence)
            self.arrival_times.setdefault(sequence, arrival_time)
            self.check_age(sequence, send_time, arrival_time)
            index = bisect.bisect_left(restarts, (arrival_time, 0))
            if index and send_time < restarts[index - 1][1]:
                self.add_violation("P4.stale", send_time, f"packet {sequence} crossed a restart")

    def check_fast_link_ratio(self) -> None:
        """Judges the packets that had a fast link with enough capacity, whose rate did not fall around them."""
        steady_sets = {
            link.medium: intervals
            & self.uptime
            & self.find_settled_intervals([link], ANY_DELAY_MS, self.get_required_rate(link, 0), self.deadline)
            & (~link.find_rate_falls()).trim_intervals(SETTLE_TIME, self.deadline)
            for link, intervals in self.fast_links
        }
        eligible_intervals = unite_sets(steady_sets.values())
        miss_count, packet_count = self.count_misses("fast", eligible_intervals, self.flow.deadline_ms)
        if self.flow.traffic_class != "command" or not packet_count:
            return
        self.findings.update_maximum("command.worst_miss_ratio", miss_count / packet_count)
        if exceeds_miss_ratio(miss_count, packet_count):
            self.findings.add_violation("P1.miss_ratio", f"{self.flow.name}: {miss_count} of {packet_count} missed")
        for run in self.find_missed_runs(eligible_intervals, self.flow.deadline_ms):
            evidence = f"{len(run)} consecutive commands missed"
            self.findings.misses.append(f"{self.flow.name} {describe_time(run[0][1], self.pair.faults)}: {evidence}")
            if (len(run) + 1) * SECOND / self.flow.rate_hz > MAX_COMMAND_GAP:
                self.add_violation("P1.gap", run[0][1], evidence)
        for medium, intervals in steady_sets.items():
            others = unite_sets(other for link, other in self.fast_links if link.medium != medium)
            self.count_misses(f"only_{medium}", intervals - others, self.flow.deadline_ms)

    def get_required_rate(self, link: LinkHistory, total_video_rate_kbit: float) -> float:
        if link.medium_type == "serial":
            return 0 if self.flow.category in ("command", "position") else math.inf
        if self.flow.traffic_class != "video":
            return MIN_RATE_KBIT
        return VIDEO_CAPACITY_RATIO * max(self.flow.rate_kbit, total_video_rate_kbit * (link.medium_type == "shared"))

    def find_delivering_intervals(self, total_video_rate_kbit: float) -> IntervalSet:
        """Returns the send times at which a link had the capacity for the flow, within its longest deadline."""
        delay_ms, margin = FAST_DELAY_RATIO * self.flow.max_deadline_ms, self.flow.max_deadline_ms * MILLISECOND
        intervals = self.find_settled_intervals(self.pair.reverse_links, delay_ms, 0, margin) & unite_sets(
            self.find_settled_intervals([link], delay_ms, self.get_required_rate(link, total_video_rate_kbit), margin)
            for link in self.pair.forward_links
        )
        if self.flow.traffic_class != "video":
            intervals |= self.pair.relayed_intervals
        return intervals & self.uptime

    def check_blackouts(self, intervals: IntervalSet) -> None:
        self.count_misses("slow", intervals - self.fast_intervals, self.flow.max_deadline_ms)
        for run in self.find_missed_runs(intervals, self.flow.max_deadline_ms):
            start, duration = run[0][1], run[-1][1] - run[0][1]
            if len(run) >= MIN_BLACKOUT_PACKET_COUNT and duration > MAX_BLACKOUTS[self.flow.traffic_class]:
                last_arrival = max((time for time in self.arrival_times.values() if time < start), default=0)
                follows_restart = any(f.is_restart and last_arrival < f.end < start for f in self.pair.faults)
                evidence = f"none of {len(run)} packets in {duration / SECOND:.2f} s arrived"
                self.add_violation("P4.suppressed" if follows_restart else "flow.blackout", start, evidence)

    def check_route_ratio(self) -> None:
        """Judges the packets that had only a fast route, outside the time that the loss of a relay may cost."""
        intervals = (self.fast_route_intervals - find_working_intervals(self.pair.forward_links)) & self.uptime
        miss_count, packet_count = self.count_misses(
            "relayed", intervals - self.pair.route_breaks, self.flow.deadline_ms
        )
        if self.flow.traffic_class == "command" and exceeds_miss_ratio(miss_count, packet_count):
            self.findings.add_violation("route.miss_ratio", f"{self.flow.name}: {miss_count} of {packet_count} missed")

    def check_group_voice_ratio(self) -> None:
        """Judges one listener's packets of one talker, on fast links and fast routes together."""
        miss_count, packet_count = (
            sum(self.findings.counts[f"{self.flow.category}.{condition}.{name}"] for condition in ("fast", "relayed"))
            for name in ("missed", "sent")
        )
        if packet_count:
            self.findings.update_maximum("multicast.voice.worst_miss_ratio", miss_count / packet_count)
        if exceeds_miss_ratio(miss_count, packet_count, MAX_VOICE_MISS_RATIO):
            self.findings.add_violation("group.miss_ratio", f"{self.flow.name}: {miss_count} of {packet_count} missed")

    def check_slow_link_delay(self, intervals: IntervalSet) -> None:
        """Compares the median age with the best link's delay, in each period without a fast link."""
        for packets in self.split_packets(intervals - self.fast_intervals):
            start, end = packets[0][1], packets[-1][1]
            delay_ms = min(link.find_max_delay_ms(start, end) for link in self.pair.forward_links)
            age_ms = statistics.median(map(self.get_age, packets)) / MILLISECOND
            if (
                len(packets) >= MIN_SAMPLE_COUNT
                and end - start > 2 * SECOND
                and age_ms > delay_ms + SLOW_PATH_MARGIN_MS
            ):
                evidence = f"the median age of {len(packets)} commands is {age_ms:.0f} ms, on a {delay_ms:.0f} ms link"
                self.add_violation("P1.slow_path", start, evidence)

    def check_reports(self, statuses: list[Event]) -> None:
        """Whatever the cause, the sender must not report that P1 holds after MAX_REPORT_DELAY without a delivery."""
        downtime = find_fault_intervals(self.pair.faults, lambda f: f.is_downtime and f.node == self.flow.sender)
        for run in self.find_missed_runs(~downtime, self.flow.max_deadline_ms):
            start, end = run[0][1] + MAX_REPORT_DELAY, run[-1][1]
            for status in statuses if start < end else ():
                if start < status["start"] and status["end"] < end and self.flow.receiver in status["holding_peers"]:
                    evidence = (
                        f"command_state is holding after {(status['start'] - run[0][1]) / SECOND:.1f} s of losses"
                    )
                    self.add_violation("P1.unreported", status["start"], evidence)
                    break

    def check_flow(self, sender_statuses: list[Event], total_video_rate_kbit: float) -> Findings:
        category = self.flow.category
        self.findings.counts.update({f"{category}.sent": len(self.sent), f"{category}.received": len(self.received)})
        self.check_deliveries()
        if self.flow.is_forbidden:
            for sequence, arrival_time, _ in self.received:
                self.add_violation("membership.unauthorized", arrival_time, f"command {sequence} was delivered")
        elif not self.flow.is_overload:
            delivering_intervals = self.find_delivering_intervals(total_video_rate_kbit)
            self.check_fast_link_ratio()
            self.check_route_ratio()
            self.check_blackouts(delivering_intervals)
            if category == "multicast.voice":
                self.check_group_voice_ratio()
            if category == "command":
                self.check_slow_link_delay(delivering_intervals)
                self.check_reports(sender_statuses)
        return self.findings
