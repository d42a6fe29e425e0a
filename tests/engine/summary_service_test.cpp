// Summaries reach their peer after a change and after a restart, at a bounded rate, and never otherwise.
#include <gmock/gmock.h>

#include "engine_network.hpp"
#include "field_network.hpp"

namespace kestrel {
namespace {

// Node 1 reports to node 0.
class SummaryServiceTest : public testing::Test {
 protected:
  void start_network(std::vector<TestMedium> media) {
    network.emplace(2, std::move(media));
    network->start_engines();
  }

  void publish_summary(std::uint8_t value, SummaryChange change) {
    TestHost& host = network->get_host(1);
    host.get_engine().publish_summary(*host.get_engine().find_peer(get_node_name(0)), Bytes(kSize, value), change,
                                      host.get_time());
  }

  std::optional<ReceivedSummary> find_summary() { return network->get_host(0).get_peer_status(1).summary; }

  // Returns 0 if no summary has arrived.
  int get_received_value() {
    const std::optional<ReceivedSummary> summary = find_summary();
    return summary ? summary->bytes->back() : 0;
  }

  // Publishes twice a second for a minute, and returns the number of summaries that arrive.
  int count_arrivals(SummaryChange change) {
    int count = 0;
    for (std::uint8_t value = 1; value <= 120; ++value) {
      const int old_value = get_received_value();
      publish_summary(value, change);
      network->run_for(500ms);
      count += get_received_value() != old_value ? 1 : 0;
    }
    return count;
  }

  static constexpr std::size_t kSize = 100;
  std::optional<EngineNetwork> network;
};

TEST_F(SummaryServiceTest, UnchangedSummaryIsSentOnceAndAges) {
  start_network({make_mesh()});
  EXPECT_EQ(count_arrivals(SummaryChange::kNone), 1);
  EXPECT_THAT(find_summary()->age, testing::AllOf(testing::Gt(58s), testing::Lt(61s)));
}

TEST_F(SummaryServiceTest, RateFollowsTheChangeAndTheLink) {
  start_network({make_mesh()});
  EXPECT_NEAR(count_arrivals(SummaryChange::kUrgent), 60, 1);
  EXPECT_NEAR(count_arrivals(SummaryChange::kFigures), 6, 1);

  network.emplace(2, std::vector{make_lte()});
  network->get_host(1).settings.links[0].is_metered = true;
  network->start_engines();
  EXPECT_NEAR(count_arrivals(SummaryChange::kUrgent), 12, 1);

  TestMedium radio = make_radio();
  radio.rate_kbit = 19.2;
  start_network({radio});
  // 2% of the radio is 2,880 bytes a minute.
  EXPECT_THAT(count_arrivals(SummaryChange::kUrgent), testing::AllOf(testing::Gt(10), testing::Lt(2880 / kSize)));
}

TEST_F(SummaryServiceTest, RestartedPeerGetsTheSummaryAgainWithItsAge) {
  start_network({make_mesh(0.3)});
  publish_summary(1, SummaryChange::kState);
  network->run_for(20s);
  network->get_host(0).stop_engine();
  network->get_host(0).start_engine();
  network->run_for(10s);
  ASSERT_EQ(get_received_value(), 1);
  EXPECT_GE(find_summary()->age, 29'900ms);
}

TEST_F(SummaryServiceTest, SummaryOfAnEarlierRunIsMarkedUntilItIsReplaced) {
  start_network({make_mesh()});
  count_arrivals(SummaryChange::kUrgent);
  EXPECT_TRUE(find_summary()->is_of_this_connection);
  network->get_host(1).stop_engine();
  network->get_host(1).start_engine();
  network->run_for(3s);
  EXPECT_FALSE(find_summary()->is_of_this_connection);
  publish_summary(200, SummaryChange::kNone);
  network->run_for(2s);
  EXPECT_EQ(get_received_value(), 200);
  EXPECT_TRUE(find_summary()->is_of_this_connection);
}

TEST_F(SummaryServiceTest, ChangeArrivesAfterAnOutageOfAnyLength) {
  start_network({make_mesh(0.3)});
  std::uint8_t value = 0;
  for (const Duration outage : {1s, 3s, 10s, 200s}) {
    network->media[0].is_up = {false, false};
    publish_summary(++value, SummaryChange::kUrgent);
    network->run_for(outage);
    network->media[0].is_up = {true, true};
    network->run_for(10s);
    EXPECT_EQ(get_received_value(), value) << outage / 1s << " s";
  }
}

TEST_F(SummaryServiceTest, LargestSummaryCrossesALossyRadioBesideCommands) {
  start_network({make_radio(0.1)});
  TestHost& host = network->get_host(1);
  host.get_engine().publish_summary(*host.get_engine().find_peer(get_node_name(0)), Bytes(kMaxSummarySize, 7),
                                    SummaryChange::kUrgent, host.get_time());
  network->run_traffic({{}}, 23, 20ms, 10s);
  EXPECT_EQ(get_received_value(), 7);
}

TEST_F(SummaryServiceTest, CommandLinkFollowsAFailoverAndEndsWithTheCommands) {
  start_network({make_mesh(0.1), make_lte(0.1)});
  const auto get_command_link = [&] { return network->get_host(1).get_peer_status(0).command_link; };
  EXPECT_EQ(get_command_link(), "");
  network->run_traffic({{}}, 23, 20ms, 3s);
  EXPECT_EQ(get_command_link(), "mesh");
  network->media[0].is_up = {false, false};
  network->run_traffic({{}}, 23, 20ms, 2s);
  EXPECT_EQ(get_command_link(), "lte");
  network->run_for(11s);
  EXPECT_EQ(get_command_link(), "");
}

TEST(SummarySpreadTest, ChangeOnAllNodesReachesThePostAtABoundedRate) {
  constexpr std::size_t kSpokeCount = 200;
  FieldNetwork network(kSpokeCount + 1);
  for (std::size_t node = 1; node <= kSpokeCount; ++node) network.hosts[node].settings.peers.resize(1);
  network.get_delay = [](const FieldNetwork::Datagram& datagram) { return delay_if(datagram.link == 0); };
  network.start_nodes();
  FieldNetwork::Host& post = network.hosts[0];
  for (const std::uint8_t value : {1, 2}) {
    for (std::size_t node = 1; node <= kSpokeCount; ++node) {
      FieldNetwork::Host& host = network.hosts[node];
      host.engine->publish_summary(*host.engine->find_peer("node0"), {value}, SummaryChange::kState, host.get_now());
    }
    std::size_t count = 0;
    for (int second = 0; second < 10; ++second) {
      network.run_for(1s);
      const std::size_t new_count = std::ranges::count_if(post.engine->list_peers(), [&](PeerId peer) {
        const auto summary = post.engine->get_peer_status(peer, post.get_now())->summary;
        return summary && summary->bytes->back() == value;
      });
      // The mean is 40 a second.
      EXPECT_LE(new_count - std::exchange(count, new_count), 70) << "second " << second;
    }
    EXPECT_EQ(count, kSpokeCount);
  }
}

}  // namespace
}  // namespace kestrel
