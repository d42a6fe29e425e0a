// A post that passes a group's video on must not leave any viewer with less than it would get from the sender.
#include <gmock/gmock.h>

#include "certified_network.hpp"
#include "engine/group/hub_bypass.hpp"
#include "engine/video/stream_admission.hpp"
#include "field_network.hpp"
#include "group/hello.hpp"

namespace kestrel {
namespace {

using Datagram = FieldNetwork::Datagram;
constexpr auto kGroup = "239.2.3.1";
constexpr auto kOtherGroup = "239.2.3.2";
constexpr std::size_t kPost = 0;
constexpr std::size_t kViewer = 1;
constexpr std::size_t kDrone = 2;
constexpr std::size_t kMeshLink = 0;
constexpr std::size_t kCellularLink = 1;
constexpr std::size_t kHeaderSize = 28;

// A stream's payload size identifies it.
struct Stream {
  std::size_t source = kDrone;
  std::size_t payload_size = 1000;
  const char* group = kGroup;
  std::uint16_t port = FieldNetwork::kVideoPort;
};

// Every node lists kGroup. By default all reach each other on the cellular link, and none on the mesh.
class HubFleet : public FieldNetwork {
 public:
  explicit HubFleet(std::size_t node_count) : FieldNetwork(node_count) {
    hosts[kPost].settings.role = Role::kPost;
    for (Host& host : hosts) {
      host.settings.groups = {{*parse_address(kGroup)}};
      host.settings.links[kMeshLink].subnets = {*parse_prefix("10.0.0.0/24")};
      if (host.index != kPost) host.settings.peers[kPost].role = Role::kPost;
    }
    get_delay = [this](const Datagram& datagram) { return model_link(datagram); };
  }

  // Each node but the post lists only the post as its peer.
  void use_star_certificates(std::string_view further_post_prefix = "10.99.0.1") {
    use_certificates({hosts[kPost].settings.name}, further_post_prefix);
  }

  void use_certificates(const std::vector<std::string>& peer_patterns = {},
                        std::string_view further_post_prefix = "10.99.0.1") {
    const SigningKey key = make_signing_key(1);
    for (Host& host : hosts) {
      EngineSettings& settings = host.settings;
      settings.peers.clear();
      settings.role = host.index == kPost ? Role::kPost : host.index == kViewer ? Role::kDrone : Role::kGuest;
      settings.trust_store = std::make_shared<const TrustStore>(std::vector{Authority{key.get_public_key()}});
      Certificate fields{.member = {settings.name,
                                    derive_public_key(settings.private_key),
                                    {*parse_prefix(get_address(host.index))},
                                    settings.role},
                         .serial = 1};
      if (host.index != kPost) {
        fields.peer_patterns = peer_patterns;
        settings.links[kCellularLink].post_endpoints = {{*parse_address("10.1.0.1"), kPort}};
      } else if (*parse_prefix(further_post_prefix) != fields.member.prefixes[0]) {
        fields.member.prefixes.push_back(*parse_prefix(further_post_prefix));
      }
      settings.certificate = sign_certificate(fields, key).value();
    }
  }

  // Sends one packet of each stream in each `interval`, and forgets earlier arrivals.
  void send_streams(const std::vector<Stream>& streams, Duration duration, Duration interval = 10ms) {
    for (Host& host : hosts) host.arrivals.clear();
    uplink_bytes = 0;
    for (sent_count_ = 0; interval * sent_count_ < duration; ++sent_count_) {
      for (const Stream& stream : streams) send_packet(stream.source, stream.group, stream.port, stream.payload_size);
      run_for(interval);
    }
  }

  // Of the last call of send_streams.
  [[nodiscard]] double get_delivery_ratio(const Stream& stream, std::size_t viewer = kViewer) const {
    const auto count = std::ranges::count(hosts[viewer].arrivals, stream.payload_size + kHeaderSize, &Arrival::size);
    return static_cast<double>(count) / sent_count_;
  }
  [[nodiscard]] double count_uplink_copies(const Stream& stream) const {
    return static_cast<double>(uplink_bytes) / static_cast<double>(stream.payload_size) / sent_count_;
  }
  // Returns the priority of each stream that the post sends to the viewer.
  [[nodiscard]] std::vector<int> list_hub_priorities() {
    Host& post = hosts[kPost];
    const PeerStatus status = *post.engine->get_peer_status(*post.engine->find_peer("node1"), post.get_now());
    std::vector<int> priorities;
    std::ranges::transform(status.streams, std::back_inserter(priorities), &StreamStatus::priority);
    return priorities;
  }

  std::set<std::size_t> mesh_nodes;
  std::set<std::size_t> nodes_without_cellular;
  std::map<std::size_t, double> downlink_rates_kbit;  // By node, on the cellular link. A test limits only one.
  std::map<std::size_t, double> uplink_rates_kbit;
  std::size_t uplink_bytes = 0;  // That kDrone has sent, on any link.

 private:
  std::optional<Duration> model_link(const Datagram& datagram) {
    const auto has_both = [&](auto predicate) { return predicate(datagram.source) && predicate(datagram.destination); };
    const bool is_heard = datagram.link == kMeshLink
                              ? has_both([&](std::size_t node) { return mesh_nodes.contains(node); })
                              : has_both([&](std::size_t node) { return !nodes_without_cellular.contains(node); });
    if (!is_heard) return std::nullopt;
    if (datagram.source == kDrone && !datagram.is_broadcast) uplink_bytes += datagram.bytes.size();
    if (datagram.link == kMeshLink) return 3ms;
    const bool has_uplink_rate = uplink_rates_kbit.contains(datagram.source);
    if (!has_uplink_rate && !downlink_rates_kbit.contains(datagram.destination)) return 15ms;
    const std::size_t node = has_uplink_rate ? datagram.source : datagram.destination;
    const double rate = (has_uplink_rate ? uplink_rates_kbit : downlink_rates_kbit).at(node) * 125;
    const TimePoint now = hosts[0].get_now();
    TimePoint& busy_time = busy_times_[node];
    if (busy_time - now > 200ms) return std::nullopt;
    busy_time = std::max(busy_time, now) + from_seconds(static_cast<double>(datagram.bytes.size()) / rate);
    return busy_time - now + 15ms;
  }

  int sent_count_ = 0;
  std::map<std::size_t, TimePoint> busy_times_;
};

// Starts the fleet, and expects the viewer to get all of each stream after their first 3 s.
void expect_delivery(HubFleet& fleet, const std::vector<Stream>& streams, Duration interval = 10ms) {
  fleet.start_nodes();
  fleet.send_streams(streams, 3s, interval);
  fleet.send_streams(streams, 5s, interval);
  for (const Stream& stream : streams) {
    EXPECT_NEAR(fleet.get_delivery_ratio(stream), 1, 0.03) << "from node " << stream.source << " to " << stream.group;
  }
}

TEST(VideoHubTest, AViewerGetsBothGroupsOfADroneIfThePostListsOne) {
  HubFleet fleet(4);
  fleet.nodes_without_cellular = {3};  // With an absent peer, the drone also solicits for the group without a hub.
  for (const std::size_t node : {kViewer, kDrone}) {
    fleet.hosts[node].settings.groups.push_back({*parse_address(kOtherGroup)});
  }
  const std::vector<Stream> streams = {{}, {.payload_size = 900, .group = kOtherGroup}};
  fleet.start_nodes();
  fleet.send_streams({streams[0]}, 3s);
  fleet.send_streams(streams, 8s);
  for (const Stream& stream : streams) EXPECT_GT(fleet.get_delivery_ratio(stream), 0.97) << stream.group;
}

TEST(VideoHubTest, APostThatDoesNotRelayIsNoHub) {
  HubFleet fleet(3);
  fleet.hosts[kPost].settings.relays_traffic = false;
  expect_delivery(fleet, {{}});
}

TEST(VideoHubTest, TheHubKeepsTheClassAndPriorityOfTheSendersRule) {
  HubFleet fleet(3);
  fleet.hosts[kDrone].settings.rules.push_back(
      {.traffic_class = TrafficClass::kVideo, .destination_ports = {{9000, 9000}}, .priority = 2});
  expect_delivery(fleet, {{.port = 9000}});
  EXPECT_THAT(fleet.list_hub_priorities(), testing::ElementsAre(2));
}

TEST(VideoHubTest, AViewerGetsTheStreamsOfManySenders) {
  HubFleet fleet(36);
  std::vector<Stream> streams;
  for (std::size_t node = kDrone; node < fleet.hosts.size(); ++node) {
    streams.push_back({node, 40 + node});
    fleet.hosts[node].settings.groups = {{*parse_address(kOtherGroup)}};
    fleet.hosts[node].settings.peers.resize(2);
  }
  expect_delivery(fleet, streams, 100ms);
}

TEST(VideoHubTest, SubscriptionsBeyondTheSizeOfAHelloNameAnyOrigin) {
  std::vector<StreamSelector> selectors;
  for (const GroupHash group : {3, 4}) {
    for (std::uint32_t origin = 1; origin <= 64; ++origin) {
      selectors.push_back({group, TrafficClass::kVideo, NodeTag{origin}});
    }
  }
  merge_selectors(selectors);
  ASSERT_EQ(selectors.size(), 128);
  selectors.push_back({4, TrafficClass::kVideo, NodeTag{65}});
  merge_selectors(selectors);
  EXPECT_THAT(selectors, testing::ElementsAre(StreamSelector{3, TrafficClass::kVideo, kAnyOrigin},
                                              StreamSelector{4, TrafficClass::kVideo, kAnyOrigin}));
}

TEST(VideoHubTest, AMemberThatMayNotBeTheSendersPeerGetsVideoAndDefaultPackets) {
  HubFleet fleet(3);
  fleet.use_star_certificates();
  expect_delivery(fleet, {{}, {.payload_size = 100, .port = FieldNetwork::kDefaultPort}});
  EXPECT_FALSE(fleet.hosts[kViewer].engine->find_peer("node2"));
}

TEST(VideoHubTest, APostPassesOnAGroupThatItDoesNotListBetweenMembersThatMayNotBePeers) {
  HubFleet fleet(3);
  fleet.use_star_certificates();
  fleet.hosts[kPost].settings.groups.clear();
  fleet.hosts[kDrone].settings.rules[to_index(TrafficClass::kVideo)].priority = 1;
  expect_delivery(fleet, {{}, {.payload_size = 100, .port = FieldNetwork::kDefaultPort}});
  EXPECT_THAT(fleet.hosts[kPost].arrivals, testing::IsEmpty());
  EXPECT_THAT(fleet.list_hub_priorities(), testing::ElementsAre(1));

  fleet.hosts[kViewer].engine.reset();
  fleet.send_streams({{}}, 20s);
  fleet.send_streams({{}}, 5s);
  EXPECT_LT(fleet.count_uplink_copies({}), 0.1);
}

TEST(VideoHubTest, AnUnknownSenderDoesNotGainTheRightsOfAPostWithADefaultRoute) {
  HubFleet fleet(3);
  fleet.use_star_certificates("0.0.0.0/0");
  const Stream command{.payload_size = 100, .port = FieldNetwork::kCommandPort};
  fleet.hosts[kDrone].settings.rules = {{.traffic_class = TrafficClass::kVideo}};
  fleet.start_nodes();
  fleet.send_streams({{}, command}, 5s);
  EXPECT_GT(fleet.get_delivery_ratio({}), 0.9);
  EXPECT_EQ(fleet.get_delivery_ratio(command), 0);
}

TEST(VideoHubTest, AViewerWithAWeakLinkToTheHubTakesTheVideoFromAnAdjacentSender) {
  HubFleet fleet(3);
  fleet.mesh_nodes = {kViewer, kDrone};
  fleet.downlink_rates_kbit[kViewer] = 300;
  fleet.start_nodes();
  fleet.send_streams({{}}, 10s);
  fleet.send_streams({{}}, 10s);
  EXPECT_GT(fleet.get_delivery_ratio({}), 0.95);
  fleet.expect_arrivals(kViewer, 950, 300ms);
}

// The viewer has LTE, and is three hops from the drone on the mesh.
TEST(VideoHubTest, AStarvedViewerSeeksARouteToTheSenderOnItsMesh) {
  HubFleet fleet(5);
  fleet.use_certificates();
  fleet.uplink_rates_kbit[kDrone] = 300;
  fleet.nodes_without_cellular = {3, 4};
  for (const std::size_t node : {3, 4}) fleet.hosts[node].settings.groups = {{*parse_address(kOtherGroup)}};
  fleet.get_delay = [model_link = fleet.get_delay](const Datagram& datagram) {
    const std::pair<std::size_t, std::size_t> ends = std::minmax(datagram.source, datagram.destination);
    const std::set<std::pair<std::size_t, std::size_t>> hops = {{kDrone, 3}, {3, 4}, {kViewer, 4}};
    if (datagram.link == kMeshLink) return delay_if(hops.contains(ends), 3ms);
    return ends.first == kPost ? model_link(datagram) : std::nullopt;
  };
  fleet.start_nodes();
  fleet.send_streams({{}}, 14s);
  fleet.send_streams({{}}, 5s);
  EXPECT_GT(fleet.get_delivery_ratio({}), 0.95);
}

TEST(VideoHubTest, AViewerTakesTheVideoFromADistantSenderIfTheHubsUplinkIsWeak) {
  HubFleet fleet(3);
  fleet.uplink_rates_kbit[kPost] = 300;
  fleet.start_nodes();
  fleet.send_streams({{}}, 30s);
  fleet.send_streams({{}}, 10s);
  EXPECT_GT(fleet.get_delivery_ratio({}), 0.95);
}

TEST(VideoHubTest, ASenderMakesTheCopiesItselfIfTheHubsDownlinkIsWeak) {
  HubFleet fleet(3);
  fleet.downlink_rates_kbit[kPost] = 300;
  fleet.start_nodes();
  fleet.send_streams({{}}, 35s);
  fleet.send_streams({{}}, 20s);
  EXPECT_GT(fleet.get_delivery_ratio({}), 0.95);
}

TEST(VideoHubTest, AViewerNeitherStartsNorKeepsABypassOfAHubWhoseCopyIsShed) {
  using enum HubBypass::Sender;
  HubBypass bypass;
  TimePoint now;
  std::uint64_t offered_count = 0;
  const auto run_interval = [&](HubBypass::Sender sender) {
    for (int index = 0; index < 100 && bypass.is_active(); ++index) bypass.count_delivery();
    bypass.end_interval(offered_count += 100, !bypass.is_active(), sender, NodeTag{1}, now += 2s);
  };
  for (int index = 0; index < 100; ++index) {
    run_interval(kCongested);
    ASSERT_FALSE(bypass.is_active());
  }
  for (int index = 0; index < 20; ++index) run_interval(kDistant);
  ASSERT_TRUE(bypass.is_active());
  run_interval(kCongested);
  EXPECT_FALSE(bypass.is_active());
}

// The recovered uplink carries about three of the seven copies.
TEST(VideoHubTest, NoDirectCopyOutlastsADipOfTheSendersUplink) {
  for (const Duration dip_duration : {12s, 22s, 45s}) {
    HubFleet fleet(8);
    fleet.uplink_rates_kbit[kDrone] = 300;
    fleet.start_nodes();
    fleet.send_streams({{}}, dip_duration);
    fleet.uplink_rates_kbit[kDrone] = 3000;
    fleet.send_streams({{}}, 20s);
    fleet.send_streams({{}}, 5s);
    EXPECT_GT(fleet.get_delivery_ratio({}), 0.95) << "dip_duration " << dip_duration.count();
    EXPECT_LT(fleet.count_uplink_copies({}), 1.6) << "dip_duration " << dip_duration.count();
  }
}

TEST(VideoHubTest, AViewerWhoseOwnLinkIsWeakRarelyAddsACopyToTheUplink) {
  HubFleet fleet(3);
  fleet.downlink_rates_kbit[kViewer] = 300;
  fleet.start_nodes();
  int direct_second_count = 0;
  for (int second = 0; second < 120; ++second) {
    fleet.send_streams({{}}, 1s);
    direct_second_count += fleet.list_hub_priorities().empty() ? 1 : 0;
  }
  EXPECT_LT(direct_second_count, 24);
}

TEST(VideoHubTest, TheFocusedStreamGoesFirstBehindTheHub) {
  HubFleet fleet(4);
  fleet.downlink_rates_kbit[kViewer] = 1400;
  const std::vector<Stream> streams = {{}, {kDrone + 1, 990}};
  fleet.start_nodes();
  fleet.send_streams(streams, 5s);
  for (const Stream& stream : streams) {
    FieldNetwork::Host& post = fleet.hosts[kPost];
    post.engine->set_video_focus(fleet.hosts[stream.source].settings.name, 1min, post.get_now());
    fleet.send_streams(streams, 3s);
    fleet.send_streams(streams, 5s);
    EXPECT_GT(fleet.get_delivery_ratio(stream), 0.9) << "from node " << stream.source;
    EXPECT_THAT(fleet.list_hub_priorities(), testing::UnorderedElementsAre(0, kFocusPriority));
  }
}

TEST(VideoHubTest, StreamsOfEqualPriorityTakeTurnsOnAViewersLink) {
  HubFleet fleet(4);
  fleet.downlink_rates_kbit[kViewer] = 1400;
  const std::vector<Stream> streams = {{}, {kDrone + 1, 990}};
  fleet.start_nodes();
  fleet.send_streams(streams, 60s);
  for (const Stream& stream : streams) EXPECT_GT(fleet.get_delivery_ratio(stream), 0.3);
}

TEST(VideoHubTest, AViewerBehindTheHubGetsDefaultPacketsSoonAfterTheSendersRestart) {
  HubFleet fleet(3);
  fleet.use_certificates();
  fleet.get_delay = [](const Datagram& datagram) {
    return delay_if(datagram.link == kMeshLink && (datagram.source == kPost || datagram.destination == kPost), 3ms);
  };
  const std::vector<Stream> streams = {{}, {.payload_size = 100, .port = FieldNetwork::kDefaultPort}};
  fleet.start_nodes();
  fleet.send_streams(streams, 6s, 50ms);
  for (int restart = 0; restart < 4; ++restart) {
    fleet.start_node(kDrone);
    fleet.send_streams(streams, 10s, 50ms);
    EXPECT_GT(fleet.get_delivery_ratio(streams[1]), 0.8) << "restart " << restart;
  }
}

// The three viewers and the post would take four copies.
class VideoUplinkTest : public testing::Test {
 protected:
  void expect_one_copy() {
    expect_delivery(fleet, {{}});
    EXPECT_LT(fleet.count_uplink_copies({}), 1.6);
  }

  HubFleet fleet{5};
};

TEST_F(VideoUplinkTest, OneCopyCrossesAMeteredUplink) {
  fleet.hosts[kDrone].settings.links[kCellularLink].is_metered = true;
  expect_one_copy();
}

TEST_F(VideoUplinkTest, OneCopyCrossesAModemThatHasASubnet) {
  LinkSettings& link = fleet.hosts[kDrone].settings.links[kCellularLink];
  link.subnets = {*parse_prefix("192.168.8.0/24")};
  link.broadcast_endpoint = {*parse_address("192.168.8.200"), FieldNetwork::kPort};
  expect_one_copy();
}

TEST_F(VideoUplinkTest, OneCopyCrossesTheMeshToAPostWithViewersBehindIt) {
  fleet.mesh_nodes = {kPost, kDrone};
  fleet.nodes_without_cellular = {kDrone};
  expect_one_copy();
}

TEST(VideoHubTest, OneCopyCrossesTheGatewayOfADroneWithoutAnUplink) {
  HubFleet fleet(6);
  constexpr std::size_t kGateway = 5;
  fleet.hosts[kGateway].settings.groups = {{*parse_address(kOtherGroup)}};
  fleet.mesh_nodes = {kDrone, kGateway};
  fleet.nodes_without_cellular = {kDrone};
  expect_delivery(fleet, {{}});
  EXPECT_LT(fleet.count_uplink_copies({}), 1.6);
}

}  // namespace
}  // namespace kestrel
