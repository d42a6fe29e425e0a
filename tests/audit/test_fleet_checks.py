"""Plants violations of routes, groups, joins and revocations."""

import itertools

from audit.plan import Flow, Node
from audit.routes import MAX_HOP_COUNT
from tests.audit import test_checker
from tests.audit.test_checker import MEDIA, RECEIVER, RELAY, SENDER, build_event


class RouteTest(test_checker.RecordTest):
    """The only route has MAX_HOP_COUNT hops of 5 ms."""

    def setUp(self):
        super().setUp()
        self.plan.media = [MEDIA[0] | {"delay_ms": 5}]
        self.relays = [f"scout-{number}" for number in range(1, MAX_HOP_COUNT)]
        self.plan.nodes |= {relay: Node("10.99.0.3") for relay in self.relays}
        for ends in itertools.pairwise([RECEIVER, *self.relays, SENDER]):
            for node, peer in itertools.permutations(ends):
                self.plan.nodes[node].peers.append(peer)
        self.add_link_event(-10, "block", "mesh", peer=RECEIVER)

    def test_blackout_unless_relay_is_stopped(self):
        del self.received["voice"][200:400]
        self.assert_violations("flow.blackout")
        self.add_fault("kill", self.relays[0], 4, 8)
        self.assert_violations()

    def test_route_counts_as_one_link(self):
        self.set_age("voice", [999], 81)
        self.assert_violations("P2.late")
        self.plan.media[0]["delay_ms"] = 25
        self.assert_violations()

    def test_missed_commands_outside_break(self):
        del self.received["command"][500:510]
        self.assert_violations("route.miss_ratio")
        self.plan.nodes[RELAY] = Node("10.99.0.4")
        self.add_fault("kill", RELAY, 10, 12)
        self.assert_violations()


class GroupTest(test_checker.RecordTest):
    """A scout and the sender talk to a group. Neither is a post, and only a relay connects them."""

    def setUp(self):
        super().setUp()
        self.plan.media = [MEDIA[0] | {"delay_ms": 5}]
        self.plan.nodes |= {"scout-1": Node("10.99.0.3", [RELAY]), RELAY: Node("10.99.0.4", ["scout-1", SENDER])}
        self.plan.nodes[SENDER].peers.append(RELAY)
        for port, ends in enumerate(itertools.permutations((SENDER, "scout-1")), 22001):
            self.plan.add_flow(Flow("voice", *ends, port, 50, 60, 150, 800, "239.192.41.1"))
        self.add_link_event(-10, "block", "mesh", peer="scout-1")
        self.packets = self.received["multicast.voice"] = list(self.received["voice"])

    def test_listener_misses_over_three_percent(self):
        del self.packets[::40]
        self.assert_violations()
        del self.packets[::100]
        self.assert_violations("group.miss_ratio")

    def test_blackout_unless_relay_is_stopped(self):
        del self.packets[200:260]
        self.assert_violations("flow.blackout", "group.miss_ratio")
        self.add_fault("kill", RELAY, 4, 5)
        self.assert_violations()

    def test_late_packet_on_fast_route(self):
        self.set_age("multicast.voice", [999], 151)
        self.assert_violations("P2.late")

    def test_packet_arrives_over_two_branches(self):
        self.packets.insert(100, self.packets[100])
        self.assert_violations("P2.duplicate")


class MembershipTest(test_checker.RecordTest):
    """The sender is a guest that joins at 0 s."""

    def setUp(self):
        super().setUp()
        self.plan.nodes[SENDER].role = "guest"
        self.plan.nodes[RELAY] = Node("10.99.0.3")
        self.add_fault("revoked", SENDER, -1, 4)
        self.events["membership.events"].append(build_event("join", 0, 0, 0, guest=SENDER))

    def revoke_guest(self, last_index):
        """Revokes it at 10 s on another node. The packets up to last_index arrive."""
        self.events["membership.events"].append(build_event("revoke", 0, 0, 10, guest=SENDER, node=RELAY))
        self.add_fault("revoked", SENDER, 10, 30)
        self.received = {name: packets[:last_index] for name, packets in self.received.items()}

    def test_join_takes_over_five_seconds(self):
        del self.received["voice"][:240]
        self.assert_violations()
        del self.received["voice"][:20]
        self.assert_violations("join.slow")
        self.add_fault("pause", RECEIVER, 1, 3)
        self.assert_violations()

    def test_join_needs_no_packet_of_revoked_peer(self):
        del self.received["voice"][:260]
        events = self.events["membership.events"]
        events.append(build_event("revoke", 0, 0, -9, guest=RECEIVER, node=RELAY))
        self.assert_violations()
        events.append(build_event("join", 0, 0, -2, guest=RECEIVER))
        self.assert_violations("join.slow")

    def test_join_without_link_or_route(self):
        del self.received["voice"][:260]
        for medium in ("mesh", "sat"):
            self.add_link_event(-1, "down", medium)
            self.add_link_event(4, "up", medium)
        self.assert_violations()

    def test_packets_arrive_after_five_seconds(self):
        self.revoke_guest(last_index=760)
        self.assert_violations("revocation.slow")
        self.add_fault("partition", RELAY, 10, 12)
        self.assert_violations()

    def test_informed_node_delivers(self):
        self.revoke_guest(last_index=550)
        self.add_status(RECEIVER, 11, revoked_count=1)
        self.assert_violations()
        self.add_status(RECEIVER, 10.5, revoked_count=1)
        self.events[f"{RECEIVER}.status"].reverse()
        self.assert_violations("revocation.ignored")

    def test_revoked_guest_reads_group_until_key_change(self):
        self.plan.flows.append(Flow("voice", RECEIVER, SENDER, 22001, 50, 60, 150, 800, "239.192.41.1"))
        packets = self.received["voice"]
        self.revoke_guest(last_index=500)
        self.add_status(RECEIVER, 10.5, revoked_count=1)
        self.received["multicast.voice"] = packets[:740]
        self.assert_violations()
        self.received["multicast.voice"] = packets[:800]
        self.assert_violations("revocation.slow", "revocation.ignored")

    def test_revoked_guest_sends_to_group(self):
        self.plan.flows.append(Flow("voice", SENDER, RECEIVER, 22001, 50, 60, 150, 800, "239.192.41.1"))
        packets = self.received["voice"]
        self.revoke_guest(last_index=500)
        self.add_status(RECEIVER, 10.5, revoked_count=1)
        self.received["multicast.voice"] = packets[:550]
        self.assert_violations("revocation.ignored")

    def test_revocation_does_not_spread(self):
        self.revoke_guest(last_index=500)
        self.add_status(RECEIVER, 14)
        self.assert_violations()
        self.add_status(RECEIVER, 16)
        self.assert_violations("revocation.slow")

    def test_revocation_is_lost_only_with_disk(self):
        self.revoke_guest(last_index=500)
        self.add_status(RECEIVER, 11, revoked_count=1)
        self.add_fault("reboot", RECEIVER, 12, 13)
        self.add_status(RECEIVER, 14)
        self.assert_violations("revocation.forgotten")
        self.faults[-1].kind = "wipe"
        self.assert_violations()

    def test_forbidden_command(self):
        self.plan.flows.append(Flow("command", SENDER, RECEIVER, 21001, 50, 23, 80, 1500, is_forbidden=True))
        self.received["forbidden"] = []
        self.assert_violations()
        self.received["forbidden"] = self.received["command"][:1]
        self.assert_violations("membership.unauthorized")
