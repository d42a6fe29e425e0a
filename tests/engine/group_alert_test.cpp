// TAK alerts in a multicast group, and the classes that no gateway repeats.
#include <gmock/gmock.h>

#include <set>

#include "field_network.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

constexpr std::string_view kAlertType = "b-a-o-tbl";

// A TAK event of about 400 bytes from node 0 to the group.
Bytes make_event(std::string_view type, int number) {
  UdpTemplate flow = TestFlow{}.make_template();
  flow.key.destination = get_group_address();
  flow.key.destination_port = 6969;
  const std::string event = fmt::format(
      R"(<event version="2.0" uid="unit-{}" type="{}"><point lat="1" lon="8"/>{:320}</event>)", number, type, "");
  return make_udp_packet(flow, Bytes(event.begin(), event.end()));
}

// Counts the deliveries of each distinct alert and track, at all members.
struct EventCounts {
  explicit EventCounts(EngineNetwork& network) {
    network.faulty_index = 0;  // The checker allows no position packet a longer deadline.
    network.observe_delivery = [this](ByteView packet) {
      const std::string text(packet.begin(), packet.end());
      ++(text.find(kAlertType) != std::string::npos ? alerts : tracks)[text.substr(text.find("<event"))];
    };
  }

  std::map<std::string, int> alerts;
  std::map<std::string, int> tracks;
};

void join_group(EngineNetwork& network) {
  for (std::size_t index = 0; index < network.get_host_count(); ++index) {
    network.get_host(index).settings.groups = {{get_group_address()}};
  }
}

TEST(GroupAlertTest, OutlastsAFadeAndTheAlertsAfterIt) {
  for (const bool has_broadcasts : {false, true}) {
    for (const Duration fade : {300ms, 600ms, 1200ms}) {
      EngineNetwork network(3, {make_mesh()});
      has_broadcasts ? network.enable_multicast(0) : join_group(network);
      network.start_engines(5s);
      const EventCounts counts(network);
      for (int number = 0; number < 6; number += 2) {
        network.media[0].is_up = {false, false};
        network.send_packet(0, make_event(kAlertType, number));
        network.run_for(fade);
        network.media[0].is_up = {true, true};
        network.send_packet(0, make_event(kAlertType, number + 1));
        network.run_for(4s);
      }
      EXPECT_THAT(counts.alerts, testing::AllOf(testing::SizeIs(6), testing::Each(testing::Pair(testing::_, 2))))
          << has_broadcasts << ", " << fade / 1ms << " ms";
    }
  }
}

TEST(GroupAlertTest, TakesAnotherLinkAfterAnUnnoticedFailure) {
  for (const Duration delay : {0ms, 500ms, 1500ms}) {
    EngineNetwork network(3, {make_mesh(), make_lte()});
    network.enable_multicast(0);
    network.start_engines(5s);
    const EventCounts counts(network);
    network.media[0].is_up = {false, false};
    network.run_for(delay);
    network.send_packet(0, make_event(kAlertType, 0));
    network.run_for(3s);
    EXPECT_THAT(counts.alerts, testing::ElementsAre(testing::Pair(testing::_, 2))) << delay / 1ms << " ms";
  }
}

TEST(GroupAlertTest, ArrivesWithEveryTrackOfABroadcastBurst) {
  for (const int track_count : {100, 200, 300}) {
    EngineNetwork network(2, {make_mesh()});
    network.enable_multicast(0);
    network.start_engines(5s);
    const EventCounts counts(network);
    for (int number = 0; number < 3; ++number) {
      for (int index = 0; index < track_count; ++index) {
        network.send_packet(0, make_event("a-f-G", number * track_count + index));
      }
      network.run_for(20ms);
      network.send_packet(0, make_event(kAlertType, number));
      network.run_for(2s);
    }
    EXPECT_EQ(counts.alerts.size(), 3) << track_count;
    EXPECT_EQ(counts.tracks.size(), 3 * track_count);
  }
}

// Node 1 is the gateway of node 2, which has only a thin link to it.
TEST(GroupAlertTest, OvertakesTracksAtAGateway) {
  EngineNetwork network(3, {make_mesh(), {"thin", 40ms, 0, 64}});
  network.enable_multicast(0);
  for (const std::size_t index : {1, 2}) network.get_host(index).settings.links[1].rate_kbit = 64;
  network.filter_frame = [](const WireFrame& frame) {
    return frame.source + frame.destination == 1 + 2 * frame.medium;
  };
  network.start_engines(12s);
  const EventCounts counts(network);
  for (int index = 0; index < 800; ++index) {
    network.send_packet(0, make_event("a-f-G", index));
    if (index % 40 == 20) network.send_packet(0, make_event(kAlertType, index));
    network.run_for(25ms);
  }
  network.run_for(3s);
  EXPECT_THAT(counts.alerts, testing::AllOf(testing::SizeIs(20), testing::Each(testing::Pair(testing::_, 2))));
}

TEST(GroupUnicastTest, ReachesAMemberBehindAMeteredHub) {
  for (const std::uint16_t port : {FieldNetwork::kVideoPort, FieldNetwork::kDefaultPort}) {
    FieldNetwork network(3);
    for (FieldNetwork::Host& host : network.hosts) {
      host.settings.groups = {{get_group_address()}};
      host.settings.links[1].is_metered = true;
    }
    network.get_delay = [](const FieldNetwork::Datagram& datagram) {
      return delay_if(datagram.link == 1 && (datagram.source == 0 || datagram.destination == 0), 20ms);
    };
    network.start_nodes();
    network.run_for(10s);
    // Default traffic has no deadline, so its first packets wait for the member's connection.
    network.send_stream(1, format_address(get_group_address()), port, 200);
    port == FieldNetwork::kDefaultPort ? network.expect_arrivals(2, 200, 1s) : network.expect_arrivals(2, 0, 200ms);
    network.send_stream(1, format_address(get_group_address()), port, 200);
    network.expect_arrivals(2, 200, 200ms);
  }
}

}  // namespace
}  // namespace kestrel
