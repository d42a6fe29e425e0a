#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "engine/relay/relay_message.hpp"
#include "field_network.hpp"

namespace kestrel {
namespace {

using Datagram = FieldNetwork::Datagram;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

constexpr std::uint16_t kCommandPort = FieldNetwork::kCommandPort;

// Each node hears only the one before and the one after it.
std::optional<Duration> connect_chain(const Datagram& datagram) {
  return delay_if(datagram.link == 0 &&
                  (datagram.source + 1 == datagram.destination || datagram.destination + 1 == datagram.source));
}

// Nodes 0 and 3 hear each other only through node 1 or 2.
std::optional<Duration> connect_diamond(const Datagram& datagram) {
  return delay_if(datagram.link == 0 && datagram.source + datagram.destination != 3);
}

std::vector<std::string> list_routes(const FieldNetwork& network, std::size_t node, std::size_t peer) {
  std::vector<std::string> names;
  for (const PathStatus& path : network.list_paths(node, peer)) {
    if (path.link_name.starts_with("via")) names.push_back(path.link_name);
  }
  std::ranges::sort(names);
  return names;
}

TEST(RelayTest, CarriesEveryClassThroughTwoRelays) {
  FieldNetwork network(4);
  network.get_delay = connect_chain;
  network.start_nodes();
  network.loss = 0.05;
  EXPECT_THAT(list_routes(network, 0, 3), ElementsAre(StartsWith("via node1 and node2")));
  for (const auto& [port, deadline] : std::map<std::uint16_t, Duration>{{kCommandPort, 80ms},
                                                                        {FieldNetwork::kVoicePort, 150ms},
                                                                        {FieldNetwork::kPositionPort, 500ms},
                                                                        {FieldNetwork::kVideoPort, 200ms},
                                                                        {FieldNetwork::kDefaultPort, 6s}}) {
    network.send_stream(0, FieldNetwork::get_address(3), port, 100, port >= FieldNetwork::kVideoPort ? 1372 : 40);
    network.run_for(2s);
    network.expect_arrivals(3, 98, deadline);
    EXPECT_THAT(network.hosts[1].arrivals, IsEmpty());
  }
}

TEST(RelayTest, UsesUpToEightHops) {
  FieldNetwork network(10);
  network.get_delay = [](const Datagram& datagram) { return delay_if(connect_chain(datagram).has_value(), 3ms); };
  network.start_nodes();
  network.send_stream(0, FieldNetwork::get_address(8), kCommandPort, 100);
  network.expect_arrivals(8, 50, 80ms);
  EXPECT_THAT(list_routes(network, 0, 8),
              ElementsAre(StartsWith("via node1, node2, node3, node4, node5, node6 and node7")));
  network.send_stream(0, FieldNetwork::get_address(8), kCommandPort, 100);
  network.expect_arrivals(8, 100, 80ms);
  network.send_stream(0, FieldNetwork::get_address(8), FieldNetwork::kDefaultPort, 100, 1372);
  network.expect_arrivals(8, 100, 6s);
  network.send_stream(0, FieldNetwork::get_address(9), FieldNetwork::kPositionPort, 250);
  EXPECT_THAT(network.hosts[9].arrivals, IsEmpty());
  EXPECT_THAT(list_routes(network, 0, 9), IsEmpty());
}

TEST(RelayTest, FindsALongRouteOnlyForUnicastTraffic) {
  FieldNetwork network(5);
  network.get_delay = connect_chain;
  for (FieldNetwork::Host& host : network.hosts) host.settings.groups = {{*parse_address("239.2.3.1")}};
  network.start_nodes();
  network.send_stream(0, "239.2.3.1", FieldNetwork::kVoicePort, 250);
  EXPECT_THAT(list_routes(network, 0, 4), IsEmpty());
  network.send_stream(0, FieldNetwork::get_address(4), FieldNetwork::kPositionPort, 250);
  network.expect_arrivals(4, 200, 500ms);
}

// Between nodes 0 and 9 are four ranks of two relays, and each node hears its own rank and the two adjacent ones.
TEST(RelayTest, LosesNoCommandWhenAnyRelayOfALongRouteDies) {
  FieldNetwork network(10);
  network.get_delay = [](const Datagram& datagram) {
    const auto [low, high] = std::minmax(datagram.source, datagram.destination);
    return delay_if(datagram.link == 0 && (high + 1) / 2 - (low + 1) / 2 <= 1, 4ms);
  };
  network.start_nodes();
  for (const std::size_t relay : {3, 8, 1, 6}) {
    network.send_stream(0, FieldNetwork::get_address(9), kCommandPort, 250);
    network.hosts[relay].engine.reset();
    network.send_stream(0, FieldNetwork::get_address(9), kCommandPort, 50);
    network.expect_arrivals(9, 50, 80ms);
    network.start_node(relay);
  }
}

// The relays 1 and 4 have no alternative, but 2 and 3 replace each other.
TEST(RelayTest, FindsAStandbyAroundOneRelayWhereOthersHaveNoAlternative) {
  for (const std::size_t relay : {2, 3}) {
    FieldNetwork network(6);
    network.get_delay = [](const Datagram& datagram) {
      constexpr std::array kRanks = {0, 1, 2, 2, 3, 4};
      return delay_if(datagram.link == 0 && std::abs(kRanks[datagram.source] - kRanks[datagram.destination]) <= 1, 4ms);
    };
    network.start_nodes();
    network.send_stream(0, FieldNetwork::get_address(5), kCommandPort, 500);
    network.hosts[relay].engine.reset();
    network.send_stream(0, FieldNetwork::get_address(5), kCommandPort, 50);
    network.expect_arrivals(5, 50, 80ms);
  }
}

// Node 0 searches for node 1, which has stopped, among nodes that all hear each other.
TEST(RelayTest, ForwardsNoQueryToANodeThatItsSenderReaches) {
  FieldNetwork network(8);
  network.get_delay = [](const Datagram& datagram) { return delay_if(datagram.link == 0); };
  network.start_nodes();
  for (std::size_t node = 2; node < 8; ++node) network.remove_peer(node, 1);
  network.hosts[1].engine.reset();
  network.send_stream(0, FieldNetwork::get_address(1), kCommandPort, 250);
  for (const std::size_t node : {0, 2, 3, 4, 5, 6, 7}) {
    const LinkStatus link = network.hosts[node].engine->get_node_status().links[0];
    EXPECT_EQ(link.sent_bytes[to_index(ByteUse::kRelayed)] > 0, node == 0) << node;
  }
}

TEST(RelayTest, ForwardsNothingIfRelayingIsOff) {
  FieldNetwork network(3);
  network.get_delay = connect_chain;
  network.start_nodes();
  network.send_stream(0, FieldNetwork::get_address(2), kCommandPort, 50);
  network.expect_arrivals(2, 50, 80ms);
  FieldNetwork::Host& relay = network.hosts[1];
  relay.settings.relays_traffic = false;
  relay.engine->update_settings(relay.settings, relay.get_now());
  network.send_stream(0, FieldNetwork::get_address(2), kCommandPort, 50);
  EXPECT_THAT(network.hosts[2].arrivals, IsEmpty());
}

TEST(RelayTest, StopsWhenAnyOfTheThreeRevokesAnother) {
  for (const auto& [node, peer] : std::vector<std::pair<int, int>>{{0, 1}, {1, 0}, {1, 2}, {2, 1}, {2, 0}}) {
    FieldNetwork network(3);
    network.get_delay = connect_chain;
    network.start_nodes();
    network.send_stream(0, FieldNetwork::get_address(2), kCommandPort, 10);
    network.expect_arrivals(2, 10, 80ms);
    network.remove_peer(node, peer);
    network.send_stream(0, FieldNetwork::get_address(2), kCommandPort, 100);
    EXPECT_THAT(network.hosts[2].arrivals, IsEmpty()) << node << " revoked " << peer;
  }
}

TEST(RelayTest, LosesNoCommandWhenOneOfTwoRelaysDies) {
  FieldNetwork network(4);
  network.get_delay = connect_diamond;
  network.start_nodes();
  network.send_stream(0, FieldNetwork::get_address(3), kCommandPort, 100);
  EXPECT_THAT(list_routes(network, 0, 3), ElementsAre(StartsWith("via node1"), StartsWith("via node2")));
  for (const std::size_t relay : {1, 2}) {
    network.hosts[relay].engine.reset();
    network.send_stream(0, FieldNetwork::get_address(3), kCommandPort, 100);
    network.expect_arrivals(3, 100, 80ms);
    network.start_node(relay);
    network.run_for(3s);
  }
}

TEST(RelayTest, FindsARouteWhenTheDirectPathFailsAndReleasesItAfterwards) {
  FieldNetwork network(4);
  const auto connect_all = [](const Datagram& datagram) { return delay_if(datagram.link == 0); };
  network.get_delay = connect_all;
  network.start_nodes();
  network.send_stream(0, FieldNetwork::get_address(3), kCommandPort, 50);
  for (const auto& host : network.hosts) {
    EXPECT_EQ(host.engine->get_node_status().links[0].sent_bytes[to_index(ByteUse::kRelayed)], 0);
  }
  network.get_delay = connect_diamond;
  network.send_stream(0, FieldNetwork::get_address(3), kCommandPort, 100);
  network.expect_arrivals(3, 75, 80ms);
  network.get_delay = connect_all;
  network.send_stream(0, FieldNetwork::get_address(3), kCommandPort, 600);
  network.expect_arrivals(3, 600, 80ms);
  EXPECT_THAT(list_routes(network, 0, 3), IsEmpty());
  EXPECT_THAT(list_routes(network, 3, 0), IsEmpty());
}

TEST(RelayTest, PrefersARelayToASlowDirectPath) {
  FieldNetwork network(3);
  network.get_delay = [](const Datagram& datagram) { return datagram.link == 1 ? 300ms : connect_chain(datagram); };
  network.start_nodes();
  network.send_stream(0, FieldNetwork::get_address(2), kCommandPort, 100);
  network.send_stream(0, FieldNetwork::get_address(2), kCommandPort, 100);
  network.expect_arrivals(2, 100, 80ms);
}

// Each stall is shorter than the time that confirms a delay, so the route stays fast.
TEST(RelayTest, DeliversNothingLateWhenAHopHoldsFrames) {
  FieldNetwork network(3);
  network.get_delay = connect_chain;
  network.start_nodes();
  for (const Duration stall : {70ms, 150ms, 300ms}) {
    network.get_delay = [&](const Datagram& datagram) {
      const Duration phase = network.hosts[1].get_now().time_since_epoch() % 1500ms;
      return delay_if(connect_chain(datagram).has_value(),
                      10ms + (datagram.source == 1 ? std::max(0us, stall - phase) : 0us));
    };
    network.send_stream(0, FieldNetwork::get_address(2), kCommandPort, 300);
    network.expect_arrivals(2, 100, 80ms);
  }
}

// Returns a delay that rises from `min_delay` by a third within each 300 ms, and drains again.
Duration get_varying_delay(const FieldNetwork& network, Duration min_delay) {
  const Duration phase = network.hosts[0].get_now().time_since_epoch() % 600ms;
  return min_delay + scale_duration(min_delay, to_seconds(abs(phase - 300ms)) / 0.9);
}

// The last node starts while the first hop has a queue, so the two ends never see the route without it.
TEST(RelayTest, AQueueFromBeforeARoutesFirstFrameExtendsNoDeadline) {
  for (const Duration queue_delay : {90ms, 500ms}) {
    FieldNetwork network(3);
    network.get_delay = connect_chain;
    network.start_nodes();
    network.hosts[2].engine.reset();
    // link1 stays fast, and shows the relay that its neighbor is near. It carries no frame of the route's size.
    network.get_delay = [&](const Datagram& datagram) {
      if (datagram.link == 1) {
        return delay_if(datagram.source + datagram.destination == 1 && datagram.bytes.size() < 64);
      }
      return delay_if(connect_chain(datagram).has_value(),
                      datagram.source == 0 ? get_varying_delay(network, queue_delay) : 10ms);
    };
    network.run_for(3s);
    network.start_node(2);
    network.send_stream(0, FieldNetwork::get_address(2), kCommandPort, 400);
    network.expect_arrivals(2, 0, 80ms);
    network.get_delay = connect_chain;
    network.send_stream(0, FieldNetwork::get_address(2), kCommandPort, 100);
    network.expect_arrivals(2, 50, 80ms);
  }
}

// No deadline is missed at the relay, which must verify the longer delay nonetheless.
TEST(RelayTest, FollowsALongerDelayOfAnyHop) {
  for (const std::size_t slow_node : {0, 1, 2}) {
    FieldNetwork network(4);
    SeededRandom random(slow_node);
    network.get_delay = connect_chain;
    network.start_nodes();
    network.send_stream(0, FieldNetwork::get_address(3), kCommandPort, 100);
    const TimePoint start_time = network.hosts[0].get_now();
    network.get_delay = [&](const Datagram& datagram) {
      const Duration rise = std::min<Duration>((network.hosts[0].get_now() - start_time) / 10, 100ms);
      return delay_if(connect_chain(datagram).has_value(),
                      10ms + (datagram.source == slow_node ? rise + scale_duration(8ms, random.draw_uniform()) : 0us));
    };
    network.send_stream(0, FieldNetwork::get_address(3), kCommandPort, 100);
    network.send_stream(0, FieldNetwork::get_address(3), kCommandPort, 100);
    network.expect_arrivals(3, 98, 230ms);
  }
}

TEST(RelayTest, DoesNotRelayOverALinkWhoseQueueDelaysTheDirectPath) {
  FieldNetwork network(3);
  Duration queue_delay{};
  std::size_t relayed_count = 0;
  network.get_delay = [&](const Datagram& datagram) {
    if (datagram.source == 1 && datagram.destination == 2 && datagram.link == 0) ++relayed_count;
    return delay_if(datagram.link == 0, 5ms + (datagram.source == 0 ? queue_delay : 0ms));
  };
  network.start_nodes();
  relayed_count = 0;
  for (int index = 0; index < 300; ++index) {
    queue_delay = index % 100 < 50 ? queue_delay + 30ms : std::max<Duration>(0ms, queue_delay - 20ms);
    network.send_packet(0, FieldNetwork::get_address(2), kCommandPort);
    network.run_for(20ms);
  }
  EXPECT_LT(relayed_count, 50U);
}

TEST(RelayTest, RecoversFromARestartOfEitherEnd) {
  FieldNetwork network(3);
  network.get_delay = connect_chain;
  network.start_nodes();
  for (const std::size_t node : {0, 2}) {
    network.start_node(node);
    network.send_stream(0, FieldNetwork::get_address(2), kCommandPort, 150);
    network.expect_arrivals(2, 100, 80ms);
  }
}

TEST(RelayMessageTest, RoundTripsAFrame) {
  const Bytes frame{1, 2, 3};
  const RelayMessage message{.onward_hops = {{NodeTag{7}, 3}},
                             .return_hops = {{NodeTag{9}, 15}},
                             .properties = {200, 64, true, true, false, true},
                             .renews_route = true,
                             .remaining_time = 30ms,
                             .frame = frame};
  const Bytes bytes = encode_relay_message(message);
  EXPECT_EQ(bytes.size(), get_relay_header_size(2) + frame.size());
  const RelayMessage decoded = decode_relay_message(bytes).value();
  EXPECT_EQ(decoded.onward_hops, message.onward_hops);
  EXPECT_EQ(decoded.return_hops, message.return_hops);
  EXPECT_EQ(decoded.properties.max_message_size, 200);
  EXPECT_EQ(decoded.properties.serial_rate_kbit, 64);
  EXPECT_TRUE(decoded.properties.is_metered && decoded.properties.leaves_mesh && decoded.renews_route);
  EXPECT_TRUE(decoded.properties.takes_turns);
  EXPECT_FALSE(decoded.allows_metered);
  EXPECT_EQ(decoded.remaining_time, 32ms);
  EXPECT_THAT(decoded.frame, ElementsAre(1, 2, 3));

  RelayMessage delayed = decoded;
  delayed.delay = {.excess_delay = -90ms, .idle_delay = 300ms, .max_error = 9ms};
  add_wait(delayed, 20ms);
  const Bytes delayed_bytes = encode_relay_message(delayed);
  EXPECT_EQ(delayed_bytes.size(), bytes.size() + kMaxRouteDelaySize);
  delayed = decode_relay_message(delayed_bytes).value();
  EXPECT_EQ(delayed.delay, (RouteDelay{.excess_delay = -70ms, .idle_delay = 300ms, .max_error = 9ms}));
  EXPECT_EQ(delayed.remaining_time, 16ms);
  EXPECT_THAT(delayed.frame, ElementsAre(1, 2, 3));

  // An excess delay beyond the field's range must not decode as a shorter one.
  delayed.delay = {.excess_delay = 7s, .idle_delay = 5ms};
  const Bytes saturated_bytes = encode_relay_message(delayed);
  EXPECT_GE(decode_relay_message(saturated_bytes).value().delay.excess_delay, 7s);
}

TEST(RelayMessageTest, RoundTripsADirectedQuery) {
  RelayMessage query{.kind = RelayMessage::Kind::kDirectedQuery,
                     .onward_hops = HopList(kMaxRelayCount - 1, {NodeTag{7}, 3}),
                     .target = NodeTag{5},
                     .allows_metered = true};
  const RelayMessage decoded = decode_relay_message(encode_relay_message(query)).value();
  EXPECT_EQ(decoded.kind, query.kind);
  EXPECT_EQ(decoded.onward_hops, query.onward_hops);
  EXPECT_EQ(decoded.target, query.target);
  EXPECT_TRUE(decoded.allows_metered);
  query.return_hops.emplace_back();
  EXPECT_FALSE(decode_relay_message(encode_relay_message(query)));
}

TEST(RelayMessageTest, RoundTripsTheLargestQuery) {
  std::vector<NodeTag> neighbors;
  SeededRandom random(1);
  while (neighbors.size() < NeighborFilter::kMaxNodeCount) neighbors.push_back(NodeTag(random.draw_integer()));
  const RelayMessage query{.kind = RelayMessage::Kind::kQuery,
                           .return_hops = HopList(kMaxRelayCount - 1),
                           .target = NodeTag{5},
                           .query_id = 999,
                           .max_relay_count = kMaxRelayCount,
                           .avoided_relays = RelayList(kMaxRelayCount, NodeTag{6}),
                           .sender_neighbors = NeighborFilter(neighbors, 999),
                           .is_urgent = true};
  Bytes bytes = encode_relay_message(query);
  const RelayMessage decoded = decode_relay_message(bytes).value();
  EXPECT_EQ(encode_relay_message(decoded), bytes);
  EXPECT_EQ(decoded.avoided_relays, query.avoided_relays);
  for (const NodeTag node : neighbors) EXPECT_TRUE(decoded.sender_neighbors.has_node(node, decoded.query_id));
  int false_positive_count = 0;
  for (int index = 0; index < 1000; ++index) {
    false_positive_count += decoded.sender_neighbors.has_node(NodeTag(random.draw_integer()), 999) ? 1 : 0;
  }
  EXPECT_LT(false_positive_count, 60);
  bytes.push_back(0);
  EXPECT_FALSE(decode_relay_message(bytes));
}

RC_GTEST_PROP(RelayMessageTest, AcceptsOnlyRoutesWithinTheLimit, (const Bytes& tail)) {
  const Bytes bytes =
      concatenate_bytes({{*rc::gen::inRange<std::uint8_t>(0, 4), *rc::gen::inRange<std::uint8_t>(0, 0x50)}, tail});
  const std::optional<RelayMessage> message = decode_relay_message(bytes);
  if (message) RC_ASSERT(message->onward_hops.size() + message->return_hops.size() <= kMaxRelayCount);
}

}  // namespace
}  // namespace kestrel
