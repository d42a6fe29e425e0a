"""Plants one violation in a correct record, and expects the checker to report exactly that kind."""

import collections
import contextlib
import io
import tempfile
import unittest
from pathlib import Path

from audit.bulk_client import CONFLICT_OFFSET
from audit.check import check_record, report_record
from audit.plan import CLASS_PORTS, DEFAULT_DEADLINES_MS, POST, Flow, Node, Plan, Stream, Transfer, save_plan
from audit.record import MILLISECOND, PACKET_FORMAT, SECOND, Fault, append_event, append_fault

PACKET_INTERVAL = 20 * MILLISECOND
PACKET_COUNT = 1000
LIFETIME_S = 10
SENDER, RECEIVER, RELAY = "vehicle-1", POST, "vehicle-2"
MEDIA = [
    {"name": "mesh", "type": "shared", "rate_kbit": 50000, "delay_ms": 20},
    {"name": "sat", "type": "access", "rate_kbit": 2000, "delay_ms": 300},
]
LTE = {"name": "lte", "type": "access", "rate_kbit": 8000, "delay_ms": 25}


def build_event(operation, index, status, time_s, **fields):
    time = int(time_s * SECOND)
    event = {"operation": operation, "index": index, "id": f"id-{index}", "status": status, "start": time, "end": time}
    return event | fields


def build_delivery(index, time_s, **fields):
    fields = {"checksum": index, "expired_count": 0, "follows_gap": False, "is_marked_as_repeat": False} | fields
    fields = {"node": RECEIVER, "marks": ["Kestrel-Stream-Start"] * (index == 1)} | fields
    deletion = build_event("delete", index, 204, time_s, node=fields["node"])
    return [build_event("get", index, 200, time_s, **fields), deletion]


def build_repeat(index, time_s, **fields):
    return build_delivery(index, time_s, is_marked_as_repeat=True, **fields)


class RecordTest(unittest.TestCase):
    """Starts from 20 s of packets of each class that take 30 ms, and messages 1 to 5, posted at 1 to 5 s."""

    def setUp(self):
        self.plan = Plan(
            {SENDER: Node("10.99.0.1", [RECEIVER], LIFETIME_S), RECEIVER: Node("10.99.0.2", [SENDER])},
            [Flow(name, SENDER, RECEIVER, CLASS_PORTS[name], 50, 23, 80, 1500) for name in DEFAULT_DEADLINES_MS],
            [Stream(SENDER, RECEIVER, 100, 100)],
            [Transfer(SENDER, RECEIVER)],
            list(MEDIA),
        )
        self.sent = [(index, index * PACKET_INTERVAL, index) for index in range(PACKET_COUNT)]
        self.received = {
            name: [(i, time + 30 * MILLISECOND, i) for i, time, _ in self.sent] for name in DEFAULT_DEADLINES_MS
        }
        self.posts = {index: [build_event("post", index, 201, index)] for index in range(1, 6)}
        self.states = {index: [self.build_state(index, "acknowledged", index + 0.5)] for index in self.posts}
        self.deliveries = {index: build_delivery(index, index + 0.1) for index in self.posts}
        self.faults = []
        self.other_files = {}
        self.events = collections.defaultdict(list)
        file = {"name": "0.log", "sha256": "digest", "status": 0, "output": "", "start": 5 * SECOND, "end": 6 * SECOND}
        file |= {"node": RECEIVER, "is_marked_as_repeat": False}
        self.sent_files = [file | {"operation": operation} for operation in ("create", "send")]
        self.received_files = [file | {"operation": operation} for operation in ("read", "delete")]

    def add_link_event(self, time_s, action, medium, direction="", node=SENDER, peer="", **values):
        fields = {"action": action, "medium": medium, "nodes": [node], "direction": direction, "peer": peer}
        self.events["links.events"].append(build_event("", 0, 0, time_s, values=values, **fields))

    def add_status(self, node, time_s, **fields):
        fields = {"holding_peers": [], "memory_mib": 20, "revoked_count": 0} | fields
        self.events[f"{node}.status"].append(build_event("status", 0, 200, time_s, **fields))

    def build_state(self, index, state, time_s, is_unverified=False):
        return build_event("state", index, 200, time_s, state=state, is_unverified=is_unverified)

    def add_fault(self, kind, node, start_s, end_s, snapshot_s=0, **fields):
        times = (int(time_s * SECOND) for time_s in (start_s, end_s, snapshot_s))
        self.faults.append(Fault(kind, node, *times, **fields))

    def set_age(self, traffic_class, indexes, age_ms):
        for index in indexes:
            self.received[traffic_class][index] = (index, index * PACKET_INTERVAL + int(age_ms * MILLISECOND), index)

    def remove_message(self, index, states):
        self.deliveries[index] = []
        self.states[index] = states

    def write_record(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        save_plan(self.plan, directory)
        for flow in self.plan.flows:
            files = {f"{flow.source_name}.sent": self.sent, f"{flow.name}.received": self.received[flow.category]}
            for name, packets in files.items():
                (directory / name).write_bytes(b"".join(PACKET_FORMAT.pack(*item) for item in packets))
        name = self.plan.transfers[0].name
        files = self.events | {f"{name}.sent": self.sent_files, f"{name}.received": self.received_files}
        for name, events in files.items():
            for event in events:
                append_event(directory / name, **event)
        for index, posts in self.posts.items():
            for event in [
                {"operation": "attempt", "index": index, "checksum": index, "size": 8},
                *posts,
                *self.states[index],
            ]:
                append_event(directory / f"{self.plan.streams[0].name}.sent", **event)
        for events in self.deliveries.values():
            for event in events:
                append_event(directory / f"{self.plan.streams[0].name}.received", **event)
        for fault in self.faults:
            append_fault(directory, fault)
        for name, content in self.other_files.items():
            (directory / name).write_bytes(content)
        return directory

    def assert_violations(self, *expected_kinds):
        violations = check_record(self.write_record()).violations
        self.assertEqual({kind for kind, _ in violations}, set(expected_kinds), violations[:5])


class VerdictTest(RecordTest):
    def get_status(self, safety_only):
        with contextlib.redirect_stdout(io.StringIO()):
            return report_record(self.write_record(), safety_only)

    def test_correct_record_passes(self):
        self.assertEqual(self.get_status(safety_only=False), 0)

    def test_safety_only_ignores_timing_but_not_safety(self):
        del self.received["command"][100:110]
        self.assertEqual((self.get_status(safety_only=False), self.get_status(safety_only=True)), (1, 0))
        self.set_age("voice", [PACKET_COUNT - 1], 81)
        self.assertEqual(self.get_status(safety_only=True), 1)

    def test_class_without_deliveries(self):
        self.received["video"] = []
        self.assert_violations("record.empty", "flow.blackout")

    def test_faults_without_effect(self):
        for start_s in (1, 3, 5):
            self.add_fault("disk_full", SENDER, start_s, start_s + 1)
        self.assert_violations("record.empty")

    def test_client_error(self):
        self.other_files["a.errors"] = b"Traceback"
        self.assert_violations("record.error")


class CommandTest(RecordTest):
    def test_miss_ratio(self):
        del self.received["command"][200]
        self.assert_violations()
        del self.received["command"][100]
        self.assert_violations("P1.miss_ratio", "P1.single_link")

    def test_gap(self):
        del self.received["command"][100:125]
        self.assert_violations("P1.gap", "P1.miss_ratio", "P1.single_link")

    def test_duplicate(self):
        self.received["command"].insert(100, self.received["command"][100])
        self.assert_violations("P1.duplicate")

    def test_slow_link_delay(self):
        self.add_link_event(10, "down", "mesh")
        self.set_age("command", range(500, PACKET_COUNT), 320)
        self.assert_violations()
        self.set_age("command", range(500, PACKET_COUNT), 920)
        self.assert_violations("P1.slow_path")


class RealTimeTest(RecordTest):
    def test_late_with_fast_link(self):
        self.set_age("video", [100], 80)
        self.assert_violations()
        self.set_age("video", [100], 80.001)
        self.assert_violations("P2.late")

    def test_late_without_fast_link(self):
        self.add_link_event(2, "down", "mesh")
        self.add_link_event(2.6, "up", "mesh")
        self.set_age("video", [100], 1500)
        self.assert_violations()
        self.set_age("video", [100], 1501)
        self.assert_violations("P2.late")

    def test_pause_does_not_extend_deadline(self):
        self.add_fault("pause", RECEIVER, 2, 2.2)
        self.set_age("voice", [100], 200)
        self.assert_violations("P2.late")

    def test_duplicate(self):
        self.received["position"].insert(102, self.received["position"][100])
        self.assert_violations("P2.duplicate")

    def test_reordered(self):
        self.received["voice"].insert(101, self.received["voice"].pop(100))
        self.assert_violations("P2.reordered")

    def test_changed_payload(self):
        self.received["video"][100] = (*self.received["video"][100][:2], 0)
        self.assert_violations("P2.corrupt")

    def test_packet_that_was_never_sent(self):
        self.received["video"].append((5000, 0, 0))
        self.assert_violations("P2.corrupt")

    def test_late_on_machines_with_different_clocks(self):
        self.plan.media = []
        offset = 3600 * SECOND
        times = range(0, 21 * SECOND, 10 * MILLISECOND)
        for name, sender_offset, receiver_offset in (
            (f"{SENDER}.{RECEIVER}", 0, offset),
            (f"{RECEIVER}.{SENDER}", offset, 0),
        ):
            probes = (
                PACKET_FORMAT.pack(time + sender_offset, time + receiver_offset + MILLISECOND, 0) for time in times
            )
            self.other_files[f"probe.{name}.received"] = b"".join(probes)
        for name in DEFAULT_DEADLINES_MS:
            self.set_age(name, range(PACKET_COUNT), offset / MILLISECOND + 80)
        self.assert_violations()
        self.set_age("voice", [100], offset / MILLISECOND + 82)
        self.assert_violations("P2.late")


class RestartTest(RecordTest):
    def test_stale_packet(self):
        self.add_fault("kill", RECEIVER, 2.001, 2.002)
        del self.received["command"][99:101]
        for name in ("video", "position"):
            self.received[name] = self.received["command"]
        self.assert_violations("P4.stale")
        self.received["voice"] = self.received["command"]
        self.assert_violations()

    def test_suppressed_commands(self):
        self.add_fault("kill", SENDER, 6, 7)
        del self.received["command"][300:390]
        self.assert_violations()
        del self.received["command"][300:500]
        self.assert_violations("P4.suppressed", "P1.gap", "P1.miss_ratio", "P1.single_link")


class BulkTest(RecordTest):
    def test_lost_across_kill(self):
        self.add_fault("kill", SENDER, 6, 7)
        self.remove_message(5, [])
        self.assert_violations("P3.lost")

    def test_sender_rollback_excuses_only_messages_after_snapshot(self):
        self.add_fault("rollback", SENDER, 6, 7, snapshot_s=4.5)
        self.remove_message(5, [])
        self.assert_violations()
        self.remove_message(4, [])
        self.assert_violations("P3.lost")

    def test_message_after_sender_wipe_is_not_excused(self):
        self.add_fault("wipe", SENDER, 4.7, 4.8)
        self.remove_message(5, [])
        self.assert_violations("P3.lost")

    def test_later_sender_wipe_does_not_excuse_skipped_message(self):
        self.add_fault("wipe", SENDER, 8, 9)
        self.remove_message(3, [])
        self.assert_violations("P3.lost", "P3.expired_count")
        self.deliveries[4] = build_delivery(4, 4.1, expired_count=1)
        self.assert_violations()

    def test_gap_after_sender_wipe(self):
        self.add_fault("wipe", SENDER, 3.5, 3.6)
        self.remove_message(3, [])
        self.assert_violations("P3.unreported_gap")
        self.deliveries[4] = build_delivery(4, 4.1, follows_gap=True)
        self.assert_violations()

    def test_duplicate(self):
        self.deliveries[3] += build_delivery(3, 3.2)
        self.assert_violations("P3.duplicate")
        self.deliveries[3][1]["status"] = 0  # The first acknowledgement got no response.
        self.assert_violations()

    def test_repeat_after_receiver_wipe(self):
        self.add_fault("wipe", RECEIVER, 5.201, 5.251)
        self.deliveries[5] += build_delivery(5, 5.4, is_marked_as_repeat=False)
        self.assert_violations("P3.duplicate")
        self.deliveries[5][2]["is_marked_as_repeat"] = True
        self.assert_violations("P3.repeat_after_disk_loss")
        self.states[5] = [self.build_state(5, "acknowledged", 5.15)]
        self.assert_violations("P3.duplicate")

    def test_full_disk_or_absence_of_sender_does_not_excuse_repeat(self):
        self.add_fault("disk_full", SENDER, 6, 20)
        self.add_fault("rollback", RECEIVER, 7, 7.1, snapshot_s=5.05)
        self.add_fault("kill", SENDER, 14, 20)
        self.deliveries[5] += build_repeat(5, 19)
        self.assert_violations("P3.duplicate")
        self.add_fault("pause", SENDER, 7, 13)
        self.assert_violations("P3.duplicate")

    def test_second_restart_of_receiver_does_not_excuse_repeat(self):
        self.add_fault("rollback", RECEIVER, 7, 7.1, snapshot_s=5.05)
        self.add_fault("kill", RECEIVER, 7.2, 10)
        self.deliveries[5] += build_repeat(5, 16)
        self.assert_violations("P3.duplicate")
        self.add_fault("pause", SENDER, 13, 17)
        self.assert_violations("P3.duplicate")

    def test_sender_rollback_excuses_repeat_only_if_snapshot_precedes_acknowledgement(self):
        self.add_fault("rollback", SENDER, 7, 7.1, snapshot_s=6)
        self.add_fault("rollback", RECEIVER, 9, 9.1, snapshot_s=5.05)
        self.deliveries[5] += build_repeat(5, 10)
        self.assert_violations("P3.duplicate")
        self.faults[0].snapshot_time = int(5.4 * SECOND)
        self.assert_violations("P3.repeat_after_disk_loss")
        self.add_fault("rollback", RECEIVER, 17, 17.1, snapshot_s=9.5)
        self.deliveries[5] += build_repeat(5, 18)
        self.assert_violations("P3.repeat_after_disk_loss")

    def test_second_id_of_a_key_is_acknowledged_without_a_delivery(self):
        self.add_fault("wipe", SENDER, 5.3, 5.4)
        self.posts[5].append(build_event("post", 5, 201, 5.5, id="other"))
        self.states[5] = [self.build_state(5, "acknowledged", 6) | {"id": "other"}]
        self.assert_violations()
        self.deliveries[5] += build_delivery(5, 5.6, id="other")
        self.assert_violations("P3.duplicate")
        self.deliveries[5] = []
        self.assert_violations("P3.wrong_state", "P3.lost")

    def test_acknowledgement_of_earlier_id_does_not_forbid_repeat(self):
        self.add_fault("wipe", SENDER, 5.03, 5.04)
        self.posts[5].append(build_event("post", 5, 201, 5.05, id="other"))
        self.add_fault("wipe", RECEIVER, 5.12, 5.13)
        self.add_fault("wipe", RECEIVER, 5.201, 5.251)
        self.deliveries[5] += build_delivery(5, 5.15, id="other") + build_repeat(5, 5.4, id="other")
        self.states[5] = [self.build_state(5, "acknowledged", 5.02)]
        self.assert_violations("P3.repeat_after_disk_loss")
        self.states[5] = [self.build_state(5, "acknowledged", 5.2) | {"id": "other"}]
        self.assert_violations("P3.duplicate")

    def test_reordered(self):
        self.deliveries[2], self.deliveries[3] = self.deliveries[3], self.deliveries[2]
        self.assert_violations("P3.reordered")

    def test_corrupt(self):
        self.deliveries[3] = build_delivery(3, 3.1, checksum=0)
        self.assert_violations("P3.corrupt")

    def test_message_that_was_never_posted(self):
        self.deliveries[5] += build_delivery(6, 6.1)
        self.assert_violations("P3.corrupt")

    def test_changed_id(self):
        self.deliveries[3] = build_delivery(3, 3.1, id="other")
        self.states[3] = []
        self.assert_violations("P3.id")

    def test_refused_but_delivered(self):
        self.posts[3] = [build_event("post", 3, 507, 3, is_refused=True)]
        del self.posts[3][0]["id"]
        self.assert_violations("P3.refused_but_delivered")

    def test_repeated_key_stored_again(self):
        self.posts[3].append(build_event("post", 3, 201, 3.5, id="other"))
        self.assert_violations("P3.idempotency")

    def test_expiry(self):
        self.remove_message(3, [self.build_state(3, "expired", 3 + LIFETIME_S)])
        self.assert_violations("P3.expired_count")
        self.deliveries[4] = build_delivery(4, 4.1, expired_count=1)
        self.assert_violations()
        self.states[3] = [self.build_state(3, "expired", 4)]
        self.assert_violations("P3.early_expiry")

    def test_uncertain_expiry_excuses_absence_until_it_is_withdrawn(self):
        self.remove_message(5, [self.build_state(5, "may_have_arrived", 5 + LIFETIME_S)])
        self.assert_violations()
        self.states[5].append(self.build_state(5, "delivered", 6 + LIFETIME_S))
        self.assert_violations("P3.lost")

    def test_stored_beyond_lifetime(self):
        self.states[3] = [self.build_state(3, "stored", 6 + LIFETIME_S)]
        self.assert_violations("P3.overdue")

    def test_delivered_but_reported_as_expired(self):
        self.states[3] = [self.build_state(3, "expired", 3 + LIFETIME_S)]
        self.assert_violations("P3.wrong_state")

    def test_unread_but_reported_as_acknowledged(self):
        self.deliveries[5] = []
        self.assert_violations("P3.wrong_state", "P3.lost")

    def test_unexpected_status(self):
        self.deliveries[3][1]["status"] = 507
        self.assert_violations("P3.status")
        self.add_fault("disk_full", RECEIVER, 3, 4)
        self.assert_violations()

    def test_unavailable_store(self):
        self.deliveries[3][1]["status"] = 503
        self.assert_violations("P3.unavailable")
        self.add_fault("read_errors", RECEIVER, 2, 4)
        self.assert_violations()

    def test_read_error_taken_for_damage(self):
        self.add_fault("read_errors", SENDER, 5, 7)
        self.remove_message(5, [self.build_state(5, "damaged", 6)])
        self.assert_violations("P3.damaged", "P3.lost")

    def test_refusal_without_retry_after(self):
        self.posts[3].insert(0, build_event("post", 3, 429, 2.9, retry_after=None))
        del self.posts[3][0]["id"]
        self.assert_violations("P3.status")

    def test_stall_on_working_link(self):
        self.plan.nodes[SENDER].lifetime_s = 600
        self.states[5] = [self.build_state(5, "stored", time_s) for time_s in (6, 19)]
        self.assert_violations("P3.stalled")
        self.add_link_event(10, "down", "mesh")
        self.assert_violations()


class RetryTest(RecordTest):
    """Message 3 expires, is retried, and arrives last."""

    def setUp(self):
        super().setUp()
        self.plan.streams[0].has_retries = True
        self.remove_message(3, [self.build_state(3, "expired", 13)])
        self.deliveries[6] = build_delivery(3, 14)

    def test_only_retried_message_may_arrive_out_of_order(self):
        self.assert_violations()
        self.states[3] = []
        self.assert_violations("P3.reordered")

    def test_lost(self):
        self.deliveries[6] = []
        self.assert_violations("P3.lost")

    def test_both_copies_arrive(self):
        self.states[3][0]["state"] = "may_have_arrived"
        self.deliveries[3] = build_delivery(3, 3.1)
        self.assert_violations("P3.duplicate")

    def test_key_forgotten_in_restart(self):
        self.add_fault("kill", SENDER, 6, 7)
        self.posts[2].append(build_event("repeat", 2, 200, 8))
        self.assert_violations()
        self.posts[2][1] |= {"status": 201, "id": "other"}
        self.assert_violations("P3.idempotency")
        self.faults[0].kind = "wipe"
        self.assert_violations()

    def test_second_body_under_one_key(self):
        self.posts[2].append(build_event("repeat", 2, 422, 8, is_conflict=True))
        self.assert_violations()
        self.deliveries[7] = build_delivery(2 + CONFLICT_OFFSET, 15)
        self.assert_violations("P3.idempotency")


class LinkTest(RecordTest):
    """LTE is the only link."""

    def setUp(self):
        super().setUp()
        self.plan.media = [LTE]

    def test_blackout_of_each_class_after_delay_step(self):
        self.add_link_event(2, "set", "lte", "tx", delay_ms=260)
        for name, packets in self.received.items():
            with self.subTest(name):
                self.received[name] = packets[:200] + packets[400:]
                self.assert_violations("flow.blackout")
            self.received[name] = packets

    def test_blackout_behind_foreign_queue_needs_delivering_link(self):
        self.add_link_event(2, "set", "lte", "tx", foreign_bytes=300_000)
        del self.received["command"][200:400]
        self.assert_violations("flow.blackout")
        self.add_link_event(4, "set", "lte", "tx", rate_kbit=0)
        self.assert_violations()

    def test_slow_way_back_does_not_extend_deadline(self):
        self.add_link_event(2, "set", "lte", "rx", delay_ms=400)
        self.set_age("voice", [500], 81)
        self.assert_violations("P2.late")

    def test_long_round_trip_is_slow_only_without_link_to_compare(self):
        self.add_link_event(2, "set", "lte", "rx", delay_ms=450)
        self.set_age("voice", [500], 81)
        self.assert_violations()
        self.plan.media.append(MEDIA[1])
        self.add_link_event(3, "down", "sat", "rx")
        self.assert_violations("P2.late")

    def test_retry_delays_count_toward_link_delay(self):
        self.set_age("voice", [500], 81)
        self.plan.media = [LTE | {"retries": 4, "retry_delay_ms": 8}]
        self.assert_violations("P2.late")
        self.plan.media[0]["retries"] = 5
        self.assert_violations()

    def test_old_packet_after_link_has_been_alive_for_one_second(self):
        self.add_link_event(2, "hold", "lte")
        self.add_link_event(2.1, "release", "lte")
        self.set_age("voice", [101], 1000)
        self.assert_violations()
        self.set_age("voice", [101], 1100)
        self.assert_violations("P2.late")

    def test_only_rate_fall_excuses_misses(self):
        del self.received["command"][500:510]
        self.add_link_event(10, "set", "lte", rate_kbit=20000)
        self.assert_violations("P1.miss_ratio", "P1.single_link")
        self.add_link_event(10, "set", "lte", rate_kbit=2000)
        self.assert_violations()

    def test_overload_of_lower_class_excuses_no_command(self):
        del self.received["command"][500:510]
        self.add_fault("overload_voice", SENDER, 5, 15)
        self.assert_violations("P1.miss_ratio", "P1.single_link")
        self.faults[0].kind = "overload_command"
        self.assert_violations()

    def test_overload_excuses_no_late_packet(self):
        self.add_fault("overload_voice", SENDER, 0, 20)
        self.plan.flows.append(Flow("voice", SENDER, RECEIVER, 22001, 50, 23, 80, 1500, is_overload=True))
        self.received["overload.voice"] = self.received["voice"][:101]
        self.assert_violations()
        self.set_age("overload.voice", [100], 81)
        self.assert_violations("P2.late")

    def test_reload_and_disk_faults_excuse_no_blackout(self):
        for kind in ("reload", "clock_step", "read_errors", "disk_full"):
            self.add_fault(kind, SENDER, 4, 8)
        del self.received["voice"][200:400]
        self.assert_violations("flow.blackout")

    def test_unreported_outage(self):
        self.add_link_event(4, "down", "lte")
        del self.received["command"][200:]
        self.add_status(SENDER, 5, holding_peers=[RECEIVER])
        self.add_status(SENDER, 10)
        self.assert_violations()
        self.add_status(SENDER, 11, holding_peers=[RECEIVER])
        self.assert_violations("P1.unreported")


class NetworkTest(RecordTest):
    def test_blackout_behind_running_relay(self):
        self.plan.media = MEDIA[:1]
        for node in self.plan.nodes.values():
            node.peers.append(RELAY)
        self.plan.nodes[RELAY] = Node("10.99.0.3", [SENDER, RECEIVER])
        self.add_link_event(2, "block", "mesh", peer=RECEIVER)
        del self.received["voice"][200:400]
        self.assert_violations("flow.blackout")
        self.add_fault("kill", RELAY, 4, 8)
        self.assert_violations()

    def test_multicast(self):
        self.plan.flows.append(Flow("voice", SENDER, RECEIVER, 22001, 50, 23, 80, 1500, "239.2.3.1"))
        packets = self.received["voice"]
        self.received["multicast.voice"] = packets[:101] + packets[100:]
        self.assert_violations("P2.duplicate")
        self.received["multicast.voice"] = packets[:101]
        self.assert_violations("flow.blackout", "group.miss_ratio")


class FileTest(RecordTest):
    def test_lost(self):
        self.received_files = []
        self.assert_violations("file.lost", "record.empty")

    def test_corrupt(self):
        self.received_files[0]["sha256"] = "other"
        self.assert_violations("file.corrupt")

    def test_second_copy_under_another_name(self):
        self.received_files.append(self.received_files[0] | {"name": "0.2cf24dba.log"})
        self.assert_violations("file.duplicate")

    def test_command_fails_beside_running_daemon(self):
        self.sent_files.insert(1, self.sent_files[1] | {"status": 1})
        self.assert_violations("file.failed")
        self.add_fault("kill", SENDER, 4, 6)
        self.assert_violations()

    def test_command_never_ends(self):
        del self.sent_files[1]
        self.assert_violations("file.failed")


class FleetTest(RecordTest):
    def test_memory(self):
        self.add_status(SENDER, 5, memory_mib=65)
        self.assert_violations("target.memory")
