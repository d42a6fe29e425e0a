#include <gmock/gmock.h>

#include <set>

#include "field_network.hpp"
#include "seed_range.hpp"

namespace kestrel {
namespace {

constexpr auto kGroup = "239.2.3.1";
constexpr auto kSharedAddress = "10.99.1.1";
constexpr std::size_t kDrone = 0;
constexpr std::array<std::size_t, 2> kPosts = {1, 2};
constexpr std::array<std::size_t, 2> kRelays = {3, 4};
constexpr std::size_t kNodeCount = 6;  // The last one is only a member of the group.

// The drone shares a mesh with the relays and the last node. The relays reach the posts on the second link, which may
// be metered. All nodes are members of one group, and the posts serve one address.
class RandomFieldTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    const bool is_metered = draw_index(2) == 0;
    for (FieldNetwork::Host& host : network_.hosts) {
      host.settings.groups = {{*parse_address(kGroup)}};
      host.settings.links[1].is_metered = is_metered;
    }
    for (const std::size_t post : kPosts) {
      network_.hosts[kDrone].settings.peers[post - 1].allowed_ips.push_back(*parse_prefix(kSharedAddress));
    }
    const std::array<Duration, 2> delays = {1ms * (2 + draw_index(12)), 1ms * (5 + draw_index(20))};
    network_.get_delay = [delays](const FieldNetwork::Datagram& datagram) {
      const auto count_ends = [&](const auto& nodes) {
        return std::ranges::count(nodes, datagram.source) + std::ranges::count(nodes, datagram.destination);
      };
      const bool is_heard =
          datagram.link == 0 ? count_ends(kPosts) == 0 : count_ends(kPosts) == 1 && count_ends(kRelays) == 1;
      return delay_if(is_heard, delays[datagram.link]);
    };
    network_.start_nodes();
  }

  std::size_t draw_index(std::size_t count) { return random_.draw_integer() % count; }

  // At most one node is off, so a post and a relay always remain.
  void inject_fault() {
    const std::size_t node = draw_index(kNodeCount);
    if (off_node_) network_.start_node(*std::exchange(off_node_, std::nullopt));
    if (node != kDrone && draw_index(2) == 0) {
      network_.hosts[*(off_node_ = node)].engine.reset();
    } else {
      network_.start_node(node);
    }
    if (draw_index(3) == 0) network_.run_for(1s * draw_index(100));
  }

  // Sends `count` commands and as many voice packets, which are larger.
  void send_traffic(std::size_t count) {
    for (FieldNetwork::Host& host : network_.hosts) host.arrivals.clear();
    for (std::size_t index = 0; index < count; ++index) {
      network_.send_packet(kDrone, kSharedAddress, FieldNetwork::kCommandPort, 20);
      network_.send_packet(kDrone, kGroup, FieldNetwork::kVoicePort, 80);
      network_.run_for(20ms);
    }
    network_.run_for(200ms);
  }

  // Checks that each is new and in order.
  std::size_t count_arrivals(std::size_t node, bool is_voice, Duration deadline) {
    std::size_t count = 0;
    std::optional<std::uint32_t> previous_number;
    for (const FieldNetwork::Arrival& arrival : network_.hosts[node].arrivals) {
      if ((arrival.size > 80) != is_voice) continue;
      ++count;
      EXPECT_LE(arrival.age, deadline) << "at node " << node;
      EXPECT_LT(std::exchange(previous_number, arrival.number), arrival.number) << "at node " << node;
      EXPECT_TRUE(delivered_.emplace(is_voice ? node : kDrone, arrival.number).second) << "at node " << node;
    }
    return count;
  }

  SeededRandom random_{GetParam()};
  FieldNetwork network_{kNodeCount};
  std::optional<std::size_t> off_node_;
  std::set<std::pair<std::size_t, std::uint32_t>> delivered_;  // Commands count for the drone.
};

TEST_P(RandomFieldTest, TrafficResumesAfterEachFaultAndIsNeverLateOrRepeated) {
  for (int fault_count = 0; fault_count < 6; ++fault_count) {
    SCOPED_TRACE(fault_count);
    inject_fault();
    for (const bool is_settled : {false, true}) {
      const std::size_t count = is_settled ? 100 : 300;
      send_traffic(count);
      std::multiset<std::size_t> command_counts;
      for (const std::size_t post : kPosts) command_counts.insert(count_arrivals(post, false, 80ms));
      if (is_settled) {
        EXPECT_THAT(command_counts, testing::ElementsAre(0, count));
      }
      for (std::size_t node = 1; node < kNodeCount; ++node) {
        EXPECT_GE(count_arrivals(node, true, 150ms), is_settled && node != off_node_ ? count : 0) << "at node " << node;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFieldTest, make_seed_range(12));

}  // namespace
}  // namespace kestrel
