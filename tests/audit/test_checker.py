"""Plants one violation in a correct record, and expects the checker to report exactly that kind."""

import contextlib
import io
import tempfile
import unittest
from pathlib import Path

from audit.check import check_record, report_record
from audit.plan import CLASS_PORTS, Flow, Node, Plan, Stream, save_plan
from audit.record import MILLISECOND, PACKET_FORMAT, SECOND, Fault, append_event, append_fault

PACKET_INTERVAL = 20 * MILLISECOND
PACKET_COUNT = 1000
LIFETIME_S = 10


def build_event(operation, index, status, time_s, **fields):
    time = int(time_s * SECOND)
    event = {"operation": operation, "index": index, "id": f"id-{index}", "status": status, "start": time, "end": time}
    return event | fields


def build_delivery(index, time_s, **fields):
    fields = {"checksum": index, "expired_count": 0, "follows_gap": False} | fields
    return [build_event("get", index, 200, time_s, **fields), build_event("delete", index, 204, time_s)]


class RecordTest(unittest.TestCase):
    """Starts from 20 s of packets of each class that take 30 ms, and messages 1 to 5, posted at 1 to 5 s."""

    def setUp(self):
        self.plan = Plan(
            {"a": Node("10.99.0.1", ["b"], LIFETIME_S), "b": Node("10.99.0.2", ["a"])},
            [
                Flow(name, "a", "b", port, 50, 23, 80, 1500, ["mesh"], {"sat": 300})
                for name, port in CLASS_PORTS.items()
            ],
            [Stream("a", "b", 100, 100)],
        )
        self.sent = [(index, index * PACKET_INTERVAL, index) for index in range(PACKET_COUNT)]
        self.received = {name: [(i, time + 30 * MILLISECOND, i) for i, time, _ in self.sent] for name in CLASS_PORTS}
        self.posts = {index: [build_event("post", index, 201, index)] for index in range(1, 6)}
        self.states = {index: [self.build_state(index, "acknowledged", index + 0.5)] for index in self.posts}
        self.deliveries = {index: build_delivery(index, index + 0.1) for index in self.posts}
        self.faults = []
        self.other_files = {}

    def build_state(self, index, state, time_s):
        return build_event("state", index, 200, time_s, state=state)

    def add_fault(self, kind, node, start_s, end_s, medium="", snapshot_s=0):
        self.faults.append(
            Fault(kind, node, int(start_s * SECOND), int(end_s * SECOND), medium, int(snapshot_s * SECOND))
        )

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
            for suffix, packets in (("sent", self.sent), ("received", self.received[flow.traffic_class])):
                (directory / f"{flow.name}.{suffix}").write_bytes(
                    b"".join(PACKET_FORMAT.pack(*item) for item in packets)
                )
        for index, posts in self.posts.items():
            for event in [
                {"operation": "attempt", "index": index, "checksum": index, "size": 8},
                *posts,
                *self.states[index],
            ]:
                append_event(directory / "bulk.a.b.sent", **event)
        for events in self.deliveries.values():
            for event in events:
                append_event(directory / "bulk.a.b.received", **event)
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
        self.assert_violations("record.empty")

    def test_client_error(self):
        self.other_files["a.errors"] = b"Traceback"
        self.assert_violations("record.error")


class CommandTest(RecordTest):
    def test_miss_ratio(self):
        del self.received["command"][200]
        self.assert_violations()
        del self.received["command"][100]
        self.assert_violations("P1.miss_ratio")

    def test_gap(self):
        del self.received["command"][100:125]
        self.assert_violations("P1.gap", "P1.miss_ratio")

    def test_duplicate(self):
        self.received["command"].insert(100, self.received["command"][100])
        self.assert_violations("P1.duplicate")

    def test_slow_link_delay(self):
        self.add_fault("link", "b", 10, 20, "mesh")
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
        self.add_fault("link", "a", 2, 2.1, "mesh")
        self.set_age("video", [100], 1500)
        self.assert_violations()
        self.set_age("video", [100], 1501)
        self.assert_violations("P2.late")

    def test_pause_does_not_extend_deadline(self):
        self.add_fault("pause", "b", 2, 2.2)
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
        for node in self.plan.nodes.values():
            node.host_address = "192.0.2.1"
        offset = 3600 * SECOND
        times = range(0, 21 * SECOND, 10 * MILLISECOND)
        for name, sender_offset, receiver_offset in (("a.b", 0, offset), ("b.a", offset, 0)):
            probes = (
                PACKET_FORMAT.pack(time + sender_offset, time + receiver_offset + MILLISECOND, 0) for time in times
            )
            self.other_files[f"probe.{name}.received"] = b"".join(probes)
        for name in CLASS_PORTS:
            self.set_age(name, range(PACKET_COUNT), offset / MILLISECOND + 80)
        self.assert_violations()
        self.set_age("voice", [100], offset / MILLISECOND + 82)
        self.assert_violations("P2.late")


class RestartTest(RecordTest):
    def test_stale_packet(self):
        self.add_fault("kill", "b", 2.001, 2.002)
        del self.received["command"][99:101]
        for name in ("video", "position"):
            self.received[name] = self.received["command"]
        self.assert_violations("P4.stale")
        self.received["voice"] = self.received["command"]
        self.assert_violations()

    def test_suppressed_commands(self):
        self.add_fault("kill", "a", 6, 7)
        del self.received["command"][300:390]
        self.assert_violations()
        del self.received["command"][300:500]
        self.assert_violations("P4.suppressed", "P1.gap", "P1.miss_ratio")


class BulkTest(RecordTest):
    def test_lost_across_kill(self):
        self.add_fault("kill", "a", 6, 7)
        self.remove_message(5, [])
        self.assert_violations("P3.lost")

    def test_sender_rollback_excuses_only_messages_after_snapshot(self):
        self.add_fault("rollback", "a", 6, 7, snapshot_s=4.5)
        self.remove_message(5, [])
        self.assert_violations()
        self.remove_message(4, [])
        self.assert_violations("P3.lost")

    def test_message_after_sender_wipe_is_not_excused(self):
        self.add_fault("wipe", "a", 4.7, 4.8)
        self.remove_message(5, [])
        self.assert_violations("P3.lost")

    def test_later_sender_wipe_does_not_excuse_skipped_message(self):
        self.add_fault("wipe", "a", 8, 9)
        self.remove_message(3, [])
        self.assert_violations("P3.lost", "P3.expired_count")
        self.deliveries[4] = build_delivery(4, 4.1, expired_count=1)
        self.assert_violations()

    def test_gap_after_sender_wipe(self):
        self.add_fault("wipe", "a", 3.5, 3.6)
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
        self.add_fault("wipe", "b", 5.201, 5.251)
        self.deliveries[5] += build_delivery(5, 5.4)
        self.assert_violations()
        self.states[5] = [self.build_state(5, "acknowledged", 5.15)]
        self.assert_violations("P3.duplicate")

    def test_full_disk_of_sender_does_not_excuse_repeat(self):
        self.add_fault("disk_full", "a", 6, 20)
        self.add_fault("rollback", "b", 7, 7.1, snapshot_s=5.05)
        self.add_fault("kill", "a", 14, 20)
        self.deliveries[5] += build_delivery(5, 19)
        self.assert_violations("P3.duplicate")
        self.add_fault("pause", "a", 7, 13)
        self.assert_violations()

    def test_second_restart_of_receiver_does_not_excuse_repeat(self):
        self.add_fault("rollback", "b", 7, 7.1, snapshot_s=5.05)
        self.add_fault("kill", "b", 7.2, 10)
        self.deliveries[5] += build_delivery(5, 16)
        self.assert_violations("P3.duplicate")
        self.add_fault("pause", "a", 13, 17)
        self.assert_violations()

    def test_sender_rollback_excuses_repeat_only_if_snapshot_precedes_acknowledgement(self):
        self.add_fault("rollback", "a", 7, 7.1, snapshot_s=6)
        self.add_fault("rollback", "b", 9, 9.1, snapshot_s=5.05)
        self.deliveries[5] += build_delivery(5, 10)
        self.assert_violations("P3.duplicate")
        self.faults[0].snapshot_time = int(5.4 * SECOND)
        self.assert_violations()
        self.add_fault("rollback", "b", 17, 17.1, snapshot_s=9.5)
        self.deliveries[5] += build_delivery(5, 18)
        self.assert_violations()

    def test_acknowledgement_of_earlier_id_does_not_forbid_repeat(self):
        self.add_fault("wipe", "a", 5.03, 5.04)
        self.posts[5].append(build_event("post", 5, 201, 5.05, id="other"))
        self.add_fault("wipe", "b", 5.201, 5.251)
        self.deliveries[5] += build_delivery(5, 5.15, id="other") + build_delivery(5, 5.4, id="other")
        self.states[5] = [self.build_state(5, "acknowledged", 5.02)]
        self.assert_violations()
        self.states[5] = [self.build_state(5, "acknowledged", 5.2) | {"id": "other"}]
        self.assert_violations("P3.duplicate")

    def test_reordered(self):
        self.deliveries[2], self.deliveries[3] = self.deliveries[3], self.deliveries[2]
        self.assert_violations("P3.reordered")

    def test_corrupt(self):
        self.deliveries[3] = build_delivery(3, 3.1, checksum=0)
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
        self.add_fault("disk_full", "b", 3, 4)
        self.assert_violations()
