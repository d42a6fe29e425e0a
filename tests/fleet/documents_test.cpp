// The spread of the roster and the priorities.
#include <gmock/gmock.h>

#include "fleet_network.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;
using Host = FleetNetwork::Host;

enum class Topology : std::uint8_t { kStar, kIncident, kComplete, kChain };

void connect_nodes(FleetNetwork& network, Topology topology) {
  const std::size_t count = network.hosts.size();
  for (std::size_t index = 1; index < count; ++index) {
    network.add_peers(topology == Topology::kChain ? index - 1 : 0, index);
    for (std::size_t other = 1; other < index && topology == Topology::kComplete; ++other) {
      network.add_peers(other, index);
    }
    for (int pair = 0; pair < 3 && topology == Topology::kIncident; ++pair) {
      network.add_peers(index, network.random.draw_integer() % count);
    }
  }
  network.run_for(3s);
  network.take_sent_count();
}

TEST(DocumentsTest, ChangeReachesEveryNodeWithFewMessagesEach) {
  for (const auto& [topology, node_count] : {std::pair{Topology::kStar, 53},
                                             {Topology::kIncident, 53},
                                             {Topology::kComplete, 53},
                                             {Topology::kChain, 8},
                                             {Topology::kIncident, 300}}) {
    SCOPED_TRACE(fmt::format("topology {}, {} nodes", to_index(topology), node_count));
    FleetNetwork network(node_count);
    connect_nodes(network, topology);
    const auto roster = network.create_roster(1);
    Host& origin = network.hosts.back();
    ASSERT_EQ(origin.node->submit_roster(roster->text), 1);
    const Duration roster_time = network.run_until_applied(roster);
    EXPECT_LT(roster_time, 1s);
    EXPECT_TRUE(std::ranges::all_of(network.hosts, &Host::was_roster_stored_first));
    network.run_for(1s);
    const std::size_t roster_message_count = network.take_sent_count();

    const auto next_roster = network.create_roster(2);
    ASSERT_EQ(origin.node->submit_roster(next_roster->text), 2);
    const Duration update_time = network.run_until_applied(next_roster);
    EXPECT_LT(update_time, 400ms);
    network.run_for(1s);
    const std::size_t update_message_count = network.take_sent_count();
    EXPECT_LE(update_message_count, (node_count > 53 ? 12 : 5) * node_count);

    ASSERT_TRUE(origin.node->change_priorities({.focus = {{"n1"}}}));
    const Duration focus_time =
        network.run_until(10s, [](const Host& host) { return host.node->get_priorities().version == 1; });
    EXPECT_LT(focus_time, 400ms);
    EXPECT_EQ(network.hosts[1].controls.video_priority, kFocusPriority);
    EXPECT_EQ(network.hosts[2].controls.video_priority, 0);
    network.run_for(1s);
    const std::size_t focus_message_count = network.take_sent_count();
    EXPECT_LE(focus_message_count, (node_count > 53 ? 12 : 5) * node_count);
    fmt::print(
        "topology {}, {} nodes: roster {} ms, {} messages; update {} ms, {} messages; focus {} ms, {} messages\n",
        to_index(topology), node_count, roster_time / 1ms, roster_message_count, update_time / 1ms,
        update_message_count, focus_time / 1ms, focus_message_count);
  }
}

TEST(DocumentsTest, FleetInAgreementSendsNothing) {
  FleetNetwork network(12);
  network.hosts[0].settings.is_watching = true;
  network.start_node(0);
  network.hosts[11].settings.operator_key = Key{9};
  network.start_node(11);
  connect_nodes(network, Topology::kStar);
  network.hosts[0].node->submit_roster(network.create_roster(1)->text).value();
  network.run_for(10s);
  network.take_sent_count();
  network.run_for(900s);
  EXPECT_EQ(network.take_sent_count(), 0);
  EXPECT_EQ(network.hosts[11].applied_roster, nullptr);
  EXPECT_EQ(network.hosts[0].find_view("n10").roster_version, 1);
  EXPECT_EQ(network.hosts[0].find_view("n11").roster_version, 0);
}

TEST(DocumentsTest, RosterSpreadsAlthoughItsOriginFailsAfterOnePeer) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    FleetNetwork network(12, seed);
    connect_nodes(network, Topology::kComplete);
    for (std::size_t index = 2; index < 12; ++index) network.set_blocked(0, index, true);  // Not yet noticed.
    const auto roster = network.create_roster(1);
    network.hosts[0].node->submit_roster(roster->text).value();
    network.run_for(200ms);
    network.hosts[0].node.reset();
    EXPECT_LT(network.run_until_applied(roster), 4500ms) << "seed " << seed;
  }
}

TEST(DocumentsTest, RosterFollowsSoonAfterMessagesWereBlockedForLong) {
  FleetNetwork network(2);
  connect_nodes(network, Topology::kStar);
  network.loss_ratio = 1;
  const auto roster = network.create_roster(1);
  network.hosts[0].node->submit_roster(roster->text).value();
  network.run_for(400s);
  network.loss_ratio = 0;
  EXPECT_LT(network.run_until_applied(roster), 7s);
}

TEST(DocumentsTest, ConvergesAfterLossPartitionsAndOldDisks) {
  constexpr std::size_t kNodeCount = 14;  // Their roster needs chunks.
  for (std::uint64_t seed = 1; seed <= 25; ++seed) {
    SCOPED_TRACE(seed);
    FleetNetwork network(kNodeCount, seed);
    network.loss_ratio = 0.2;
    network.delay = scale_duration(400ms, network.random.draw_uniform());
    connect_nodes(network, static_cast<Topology>(seed % 4));
    const auto draw_index = [&] { return network.random.draw_integer() % kNodeCount; };
    std::vector<MemoryStorage> old_disks(kNodeCount);
    std::uint64_t version = 0;
    for (int step = 0; step < 40; ++step) {
      const std::size_t index = draw_index();
      Host& host = network.hosts[index];
      const std::size_t action = network.random.draw_integer() % 6;
      if (action == 0) host.node->submit_roster(network.create_roster(++version)->text).value();
      if (action == 1) host.node->change_priorities({.focus = {{FleetNetwork::get_name(index)}}}).value();
      if (action == 2) network.set_blocked(index, draw_index(), true);
      if (action == 3) old_disks[index] = host.storage;
      if (action == 4) host.storage = old_disks[index];
      if (action >= 4) network.start_node(index);
      network.run_for(scale_duration(1s, network.random.draw_uniform()));
    }
    for (std::size_t pair = 0; pair < kNodeCount * kNodeCount; ++pair) {
      network.set_blocked(pair / kNodeCount, pair % kNodeCount, false);
    }
    network.loss_ratio = 0;
    const Host& first = network.hosts[0];
    const auto agrees = [&](const Host& host) {
      return host.applied_roster == first.applied_roster && host.node->get_priorities() == first.node->get_priorities();
    };
    EXPECT_LT(network.run_until(60s, agrees), 60s);
  }
}

TEST(DocumentsTest, RefusesOldUnsignedAndForgetfulRosters) {
  FleetNetwork network(2);
  FleetNode& node = *network.hosts[0].node;
  const auto roster = network.create_roster(2, {}, {Key{1}});
  ASSERT_EQ(node.submit_roster(roster->text), 2);
  EXPECT_EQ(node.submit_roster(roster->text), 2);
  EXPECT_EQ(node.submit_roster("version = 9").error().fault, RequestFault::kForbidden);
  EXPECT_THAT(node.submit_roster(network.create_roster(1)->text).error().message, HasSubstr("not newer"));
  EXPECT_THAT(node.submit_roster(network.create_roster(2, {}, {Key{1}})->text).error().message, HasSubstr("not newer"));
  EXPECT_THAT(node.submit_roster(network.create_roster(3)->text).error().message, HasSubstr("omits a key"));
  EXPECT_EQ(network.hosts[0].applied_roster, roster);

  // The other node never saw the revocation, and passes on a roster without it.
  const auto forgetful_roster = network.create_roster(3);
  network.hosts[1].node->submit_roster(forgetful_roster->text).value();
  connect_nodes(network, Topology::kStar);
  EXPECT_EQ(network.hosts[0].applied_roster, forgetful_roster);
  EXPECT_EQ(network.hosts[0].storage.read_file(kRevokedKeysFileName), encode_key({1}) + "\n");
}

TEST(DocumentsTest, RosterAppliesOnReadOnlyDiskAndIsStoredLater) {
  FleetNetwork network(2);
  connect_nodes(network, Topology::kStar);
  Host& host = network.hosts[1];
  host.storage.is_read_only = true;
  const auto roster = network.create_roster(1);
  network.hosts[0].node->submit_roster(roster->text).value();
  network.run_for(10s);
  EXPECT_EQ(host.applied_roster, roster);
  EXPECT_THAT(host.find_view("n1").problems.at(0).message, HasSubstr("read-only"));
  host.storage.is_read_only = false;
  network.run_for(6s);
  EXPECT_EQ(host.storage.read_file(kRosterFileName), roster->text);
  EXPECT_TRUE(host.find_view("n1").problems.empty());
}

TEST(DocumentsTest, OnlyOperatorsSetPriorities) {
  FleetNetwork network(4);
  network.hosts[3].settings.operator_key.reset();  // It knows no roles, so it issues unsigned priorities.
  network.start_node(3);
  connect_nodes(network, Topology::kChain);
  network.hosts[0].node->submit_roster(network.create_roster(1, {0})->text).value();
  network.run_for(2s);
  EXPECT_EQ(network.hosts[1].node->change_priorities({.focus = {{"n1"}}}).error().fault, RequestFault::kForbidden);
  FleetNode& post = *network.hosts[0].node;
  EXPECT_EQ(post.change_priorities({.focus = {{"absent"}}}).error().fault, RequestFault::kUnknownName);
  EXPECT_EQ(post.change_priorities({.weights = {{{"n1", 0}}}}).error().fault, RequestFault::kInvalid);
  post.change_priorities({.focus = {{"n2"}}}).value();
  post.change_priorities({.weights = {{{"n2", 2.5}}}}).value();
  network.run_for(2s);
  const FleetControls expected_controls{kFocusPriority, 2.5};
  EXPECT_EQ(network.hosts[2].controls, expected_controls);

  ASSERT_EQ(network.hosts[3].node->change_priorities({.focus = {{"n3"}}})->version, 3);
  network.run_for(5s);
  network.hosts[0].node.reset();
  network.start_node(2);
  EXPECT_EQ(network.hosts[2].controls, expected_controls);

  network.hosts[1].node->submit_roster(network.create_roster(2, {1})->text).value();
  network.run_for(2s);
  EXPECT_EQ(network.hosts[2].controls, FleetControls());
}

}  // namespace
}  // namespace kestrel
