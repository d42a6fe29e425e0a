"""Plants violations of the marks, the redirect, the outbox and the role post."""

from audit.plan import POST_ROLE, Node, Transfer
from audit.record import SECOND
from tests.audit import test_checker
from tests.audit.test_checker import LIFETIME_S, RECEIVER, SENDER, build_delivery, build_event, build_repeat

SECOND_POST = "post-2"


class MarkTest(test_checker.RecordTest):
    def test_kill_explains_no_mark(self):
        self.add_fault("kill", SENDER, 3.02, 3.05)
        for fields in (
            {"marks": ["Kestrel-Gap-Unverified"]},
            {"marks": ["Kestrel-Age-Unverified"]},
            {"marks": ["Kestrel-Stream-Start"]},
            {"follows_gap": True},
            {"is_marked_as_repeat": True},
        ):
            with self.subTest(fields):
                self.deliveries[3] = build_delivery(3, 3.1, **fields)
                self.faults[0].kind = "kill"
                self.assert_violations("mark.unexplained")
                self.faults[0].kind = "rollback"
                self.assert_violations()

    def test_reboot_before_post_explains_no_unverified_age(self):
        self.add_fault("reboot", SENDER, 2.5, 2.6)
        self.deliveries[3] = build_delivery(3, 3.1, marks=["Kestrel-Gap-Unverified"])
        self.assert_violations()
        self.deliveries[3] = build_delivery(3, 3.1, marks=["Kestrel-Age-Unverified"])
        self.assert_violations("mark.unexplained")

    def test_first_message_without_stream_start(self):
        self.deliveries[1] = build_delivery(1, 1.1, marks=[])
        self.assert_violations("mark.missing")

    def test_wrong_lifetime_needs_mark_and_reboot(self):
        for state, time_s, kind in (("expired", 7, "P3.early_expiry"), ("stored", 8 + LIFETIME_S, "P3.overdue")):
            with self.subTest(state):
                self.faults.clear()
                self.remove_message(5, [self.build_state(5, state, time_s, True), self.build_state(5, "expired", 19)])
                self.add_fault("clock_step", SENDER, 5.5, 5.6)
                self.assert_violations("mark.unexplained")
                self.add_fault("reboot", SENDER, 6, 6.5)
                self.assert_violations()
                self.states[5][0]["is_unverified"] = False
                self.assert_violations(kind)

    def test_early_expiry_needs_wrong_wall_clock(self):
        self.remove_message(5, [self.build_state(5, "expired", 7, True)])
        self.add_fault("reboot", SENDER, 6, 6.5)
        self.assert_violations("P3.early_expiry")

    def test_gap_after_rollback_is_unverified_only_after_reboot(self):
        self.add_fault("rollback", SENDER, 3.5, 3.6, snapshot_s=2.5, has_reboot=True)
        self.remove_message(3, [])
        self.assert_violations("P3.unreported_gap")
        self.deliveries[4] = build_delivery(4, 4.1, marks=["Kestrel-Gap-Unverified"])
        self.assert_violations()
        self.faults[0].has_reboot = False
        self.assert_violations("P3.unreported_gap")


class PowerLossTest(test_checker.RecordTest):
    def test_excuses_no_loss_and_no_repeat(self):
        self.add_fault("power_loss", SENDER, 3.5, 3.6)
        self.add_fault("power_loss", RECEIVER, 6, 7)
        self.assert_violations()
        self.remove_message(3, [])
        self.deliveries[5] += build_repeat(5, 8)
        self.assert_violations("P3.lost", "P3.expired_count", "P3.duplicate")


class RedirectTest(test_checker.RecordTest):
    def setUp(self):
        super().setUp()
        self.plan.streams[0].is_redirected = True
        self.states[1].append(build_event("redirect", 1, 200, 3))

    def test_messages_keep_their_ids_keys_and_order(self):
        self.assert_violations()
        self.deliveries[2], self.deliveries[3] = self.deliveries[3], self.deliveries[2]
        self.assert_violations("P3.reordered")
        self.posts[4].append(build_event("post", 4, 201, 4.5, id="other"))
        self.assert_violations("P3.reordered", "P3.idempotency")

    def test_outbox_is_not_found(self):
        self.states[1][-1]["status"] = 404
        self.remove_message(5, [])
        self.assert_violations("P3.status", "P3.lost")


class OutboxRecordTest(test_checker.RecordTest):
    """One outbox file is created at 5 s and read at 6 s."""

    receiver = RECEIVER

    def setUp(self):
        super().setUp()
        self.plan.transfers.append(Transfer(SENDER, self.receiver, uses_outbox=True))
        self.creations, self.reads = (
            self.events[f"{self.plan.transfers[1].name}.{end}"] for end in ("sent", "received")
        )
        self.creations += [build_event("create", 0, 0, 5, name="a.log", sha256="digest"), {"operation": "empty"}]
        self.add_read(6)

    def add_read(self, time_s, node=RECEIVER, is_marked=False):
        fields = {"name": "a.log", "sha256": "digest", "node": node, "is_marked_as_repeat": is_marked}
        self.reads.append(build_event("read", 0, 0, time_s, **fields))

    def lose_inbox(self, kind, snapshot_s=0):
        self.add_fault(kind, RECEIVER, 8, 8.1, snapshot_s, has_reboot=True, has_inbox_loss=True)


class OutboxTest(OutboxRecordTest):
    def test_lost(self):
        self.assert_violations()
        self.reads.clear()
        self.assert_violations("outbox.lost", "record.empty")

    def test_corrupt(self):
        self.add_read(7)
        self.reads[1]["sha256"] = "other"
        self.assert_violations("outbox.corrupt")

    def test_file_stays_in_outbox(self):
        del self.creations[1]
        self.assert_violations("outbox.not_removed")

    def test_repeat_needs_lost_inbox_and_mark(self):
        self.add_fault("reboot", RECEIVER, 7, 7.1)
        self.add_read(9, is_marked=True)
        self.assert_violations("outbox.duplicate")
        self.lose_inbox("wipe")
        self.assert_violations()
        self.reads[1]["is_marked_as_repeat"] = False
        self.assert_violations("outbox.unmarked_repeat")

    def test_mark_without_cause(self):
        self.reads[0]["is_marked_as_repeat"] = True
        self.assert_violations("mark.unexplained")

    def test_kept_file_is_offered_to_inbox_from_before_it(self):
        self.lose_inbox("rollback", snapshot_s=7)
        self.assert_violations()
        self.faults[0].snapshot_time = 4 * SECOND
        self.assert_violations("outbox.not_offered_again")

    def test_file_of_command_repeats_only_with_mark_or_second_command(self):
        self.lose_inbox("rollback", snapshot_s=5.5)
        self.received_files.append(self.received_files[0] | {"end": 9 * SECOND})
        self.assert_violations("file.duplicate")
        self.received_files[2]["is_marked_as_repeat"] = True
        self.assert_violations()
        self.received_files[2]["is_marked_as_repeat"] = False
        self.sent_files.append(self.sent_files[1] | {"start": 7 * SECOND, "end": 9 * SECOND})
        self.assert_violations()
        self.faults[0].has_inbox_loss = False
        self.assert_violations("file.duplicate")


class RoleTest(OutboxRecordTest):
    receiver = POST_ROLE

    def setUp(self):
        super().setUp()
        self.plan.nodes[SECOND_POST] = Node("10.99.0.3", [RECEIVER])
        self.plan.streams[0].receiver = POST_ROLE

    def test_loss_of_post_excuses_no_message(self):
        self.add_fault("wipe", RECEIVER, 5.05, 9)
        self.remove_message(5, [self.build_state(5, "delivered", 5.02)])
        self.assert_violations("P3.lost")
        self.deliveries[5] = build_repeat(5, 8, node=SECOND_POST)
        self.assert_violations()

    def test_permanent_loss_of_post_excuses_no_message_or_file(self):
        self.add_fault("destroy", SECOND_POST, 5.05, 1000)
        self.assert_violations()
        self.remove_message(5, [self.build_state(5, "delivered", 5.02)])
        self.reads[0]["operation"] = "erase"
        self.assert_violations("P3.lost", "outbox.lost", "record.empty")

    def test_permanent_loss_of_post_without_upload_shows_nothing(self):
        self.add_fault("destroy", SECOND_POST, 9, 1000)
        self.assert_violations("record.empty")

    def test_reader_is_told_of_gap(self):
        self.add_fault("wipe", SENDER, 3.5, 3.6)
        self.remove_message(3, [])
        self.assert_violations("P3.unreported_gap")
        self.deliveries[3] = build_delivery(3, 3.1, node=SECOND_POST)
        self.assert_violations()

    def test_only_one_copy_lacks_mark(self):
        self.deliveries[5] += build_delivery(5, 8, node=SECOND_POST)
        self.assert_violations("role.unmarked_repeat")
        self.deliveries[5][0]["is_marked_as_repeat"] = True
        self.assert_violations()

    def test_post_gets_no_message_twice_or_out_of_order(self):
        self.deliveries[5] += build_repeat(5, 8, node=SECOND_POST) + build_repeat(4, 9, node=SECOND_POST)
        self.assert_violations("P3.reordered")
        self.deliveries[5][4:] = build_repeat(5, 9)
        self.add_fault("wipe", SECOND_POST, 5.2, 5.3)
        self.assert_violations("P3.duplicate")

    def test_message_waits_for_stopped_post(self):
        self.plan.nodes[SENDER].lifetime_s = 600
        self.add_fault("kill", RECEIVER, 5.05, 20)
        self.states[5] = [self.build_state(5, "delivered", time_s) for time_s in (6, 19)]
        self.assert_violations("P3.stalled")
        self.add_fault("reload", SECOND_POST, 12, 13)
        self.assert_violations("P3.stalled")
        self.add_fault("kill", SECOND_POST, 10, 20)
        self.assert_violations()

    def test_only_one_copy_of_file_lacks_mark(self):
        self.add_read(9, SECOND_POST)
        self.assert_violations("outbox.unmarked_repeat")
        self.reads[1]["is_marked_as_repeat"] = True
        self.assert_violations()
