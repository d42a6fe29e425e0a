// A packet arrives once and in order, whichever nodes forward it and whatever names and keys they have.
#include <gmock/gmock.h>

#include "certified_network.hpp"
#include "field_network.hpp"
#include "seed_range.hpp"
#include "wire/frame_header.hpp"

namespace kestrel {
namespace {

using Datagram = FieldNetwork::Datagram;
constexpr auto kGroup = "239.2.3.1";
constexpr auto kLanPrefix = "192.168.7.0/24";
constexpr std::size_t kPost = 2;
constexpr std::size_t kNodeCount = 6;
constexpr std::size_t kLastNode = kNodeCount - 1;
constexpr std::array kPorts = {FieldNetwork::kCommandPort, FieldNetwork::kVoicePort, FieldNetwork::kPositionPort,
                               FieldNetwork::kVideoPort, FieldNetwork::kDefaultPort};

// Certified members of one group. Nodes 0 and 1 are the gateways of one LAN. A packet's size identifies its flow.
class LanFleet : public FieldNetwork {
 public:
  LanFleet() : FieldNetwork(kNodeCount) {
    for (Host& host : hosts) {
      host.settings.peers.clear();
      host.settings.groups = {{*parse_address(kGroup)}};
      host.settings.role = host.index == kPost ? Role::kPost : Role::kCrew;
      host.settings.trust_store =
          std::make_shared<const TrustStore>(std::vector{Authority{signing_key_.get_public_key()}});
      renew_certificate(host.index);
    }
  }

  // The gateways hear each other and the post, and each other node its two neighbors.
  void use_chain() {
    get_delay = [](const Datagram& datagram) {
      const auto [low, high] = std::minmax(datagram.source, datagram.destination);
      return delay_if(datagram.link == 0 && (high <= kPost || high == low + 1), 3ms);
    };
  }

  // All nodes reach each other on a link without broadcasts, so the post is the hub.
  void use_cellular() {
    for (Host& host : hosts) {
      host.settings.links[0].broadcast_endpoint.reset();
      if (host.index != kPost) host.settings.links[1].post_endpoints = {{*parse_address("10.1.0.3"), kPort}};
    }
    get_delay = [](const Datagram& datagram) { return delay_if(datagram.link == 1, 8ms + 2ms * datagram.source); };
  }

  void rename_node(std::size_t node) {
    hosts[node].settings.name += "x";
    renew_certificate(node);
  }

  void rekey_node(std::size_t node) {
    hosts[node].settings.private_key = generate_private_key(hosts[node].random);
    renew_certificate(node);
  }

  // Sends `count` packets at 50 Hz to each of `ports`, from the LAN and from the post.
  void send_traffic(std::span<const std::uint16_t> ports, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      for (const std::uint16_t port : ports) {
        const std::string destination = fmt::format("{}:{}", kGroup, port);
        send_packet({0, 1}, make_template("192.168.7.20:9", destination), get_payload_size(port, true));
        send_packet({kPost}, make_template(get_address(kPost) + ":9", destination), get_payload_size(port, false));
      }
      run_for(20ms);
    }
  }

  // Returns the numbers of one flow's packets in their order of arrival.
  [[nodiscard]] std::vector<std::uint32_t> list_numbers(std::size_t node, std::uint16_t port, bool is_from_lan) const {
    std::vector<std::uint32_t> numbers;
    for (const Arrival& arrival : hosts[node].arrivals) {
      if (arrival.size == get_payload_size(port, is_from_lan) + 28) numbers.push_back(arrival.number);
    }
    return numbers;
  }

  void expect_order() const {
    for (const Host& host : hosts) {
      for (const std::uint16_t port : kPorts) {
        for (const bool is_from_lan : {false, true}) {
          const std::vector<std::uint32_t> numbers = list_numbers(host.index, port, is_from_lan);
          const auto pair = std::ranges::adjacent_find(numbers, std::greater_equal());
          EXPECT_EQ(pair, numbers.end()) << fmt::format("node {}, port {}, from the LAN {}: packet {} follows {}",
                                                        host.index, port, is_from_lan, pair[1], pair[0]);
        }
      }
    }
  }

 private:
  static std::size_t get_payload_size(std::uint16_t port, bool is_from_lan) {
    return 20 + 2 * (port - kCommandPort) + (is_from_lan ? 1 : 0);
  }

  void renew_certificate(std::size_t node) {
    Host& host = hosts[node];
    EngineSettings& settings = host.settings;
    Certificate fields{.member = {settings.name,
                                  derive_public_key(settings.private_key),
                                  {*parse_prefix(get_address(node))},
                                  settings.role},
                       .serial = ++serial_};
    if (node < kPost) fields.member.prefixes.push_back(*parse_prefix(kLanPrefix));
    settings.certificate = sign_certificate(fields, signing_key_).value();
    if (host.engine) host.engine->update_settings(settings, host.get_now());
  }

  SigningKey signing_key_ = make_signing_key(1);
  std::uint64_t serial_ = 0;
};

TEST(UnknownGatewayTest, AMemberThatKnowsNeitherGatewayGetsEachPacketOnce) {
  LanFleet fleet;
  fleet.use_chain();
  fleet.start_nodes();
  fleet.run_for(20s);
  fleet.send_traffic(std::array{FieldNetwork::kVoicePort, FieldNetwork::kPositionPort}, 200);
  fleet.run_for(1s);
  ASSERT_FALSE(fleet.hosts[kLastNode].engine->find_peer("node0"));
  fleet.expect_order();
  EXPECT_EQ(fleet.list_numbers(kLastNode, FieldNetwork::kVoicePort, true).size(), 200);
}

TEST(UnknownGatewayTest, APacketWaitsForTheCertificateOfItsGateway) {
  LanFleet fleet;
  fleet.use_chain();
  fleet.start_nodes();
  fleet.run_for(20s);
  FieldNetwork::Host& member = fleet.hosts[kLastNode];
  member.engine->apply_registry_change(
      {.additions = {std::make_shared<const Certificate>(*fleet.hosts[0].settings.certificate)}}, member.get_now());
  fleet.hosts[0].engine.reset();
  fleet.run_for(5s);
  ASSERT_FALSE(member.engine->find_peer("node1"));
  fleet.send_traffic(std::array{FieldNetwork::kPositionPort}, 100);
  fleet.run_for(1s);
  fleet.expect_order();
  EXPECT_EQ(fleet.list_numbers(kLastNode, FieldNetwork::kPositionPort, true).size(), 100);
}

TEST(GroupDuplicateTest, ARenameOrANewKeyReplaysNothing) {
  for (const auto change : {&LanFleet::rename_node, &LanFleet::rekey_node}) {
    for (const std::size_t node : {kPost, kLastNode}) {
      LanFleet fleet;
      fleet.use_cellular();
      fleet.start_nodes();
      fleet.send_traffic(kPorts, 200);
      std::invoke(change, fleet, node);
      fleet.send_traffic(kPorts, 400);
      fleet.expect_order();
      EXPECT_GE(fleet.list_numbers(kLastNode, FieldNetwork::kCommandPort, false).size(), 400);
    }
  }
}

TEST(GroupDuplicateTest, AViewerGetsTheVideoOfEitherGatewayFromTheHub) {
  for (const std::size_t gateway : {0, 1}) {
    LanFleet fleet;
    fleet.use_cellular();
    fleet.start_nodes();
    fleet.run_for(10s);
    ASSERT_TRUE(fleet.hosts[kLastNode].engine->find_peer(fleet.hosts[gateway].settings.name));
    fleet.hosts[gateway].engine.reset();
    fleet.send_traffic(std::array{FieldNetwork::kVideoPort}, 200);
    fleet.expect_order();
    EXPECT_GE(fleet.list_numbers(kLastNode, FieldNetwork::kVideoPort, true).size(), 180);
  }
}

TEST(GroupDuplicateTest, AViewerMergesTheHubsCopiesWithThoseOfAMeteredGateway) {
  for (const std::size_t gateway : {0, 1}) {
    LanFleet fleet;
    fleet.use_cellular();
    fleet.hosts[gateway].settings.links[1].is_metered = true;
    fleet.start_nodes();
    fleet.send_traffic(std::array{FieldNetwork::kVideoPort}, 400);
    fleet.expect_order();
    EXPECT_GE(fleet.list_numbers(kLastNode, FieldNetwork::kVideoPort, true).size(), 350);
  }
}

TEST(GroupDuplicateTest, TheStartOfACallArrivesInOrder) {
  FieldNetwork network(3);
  for (FieldNetwork::Host& host : network.hosts) host.settings.groups = {{*parse_address(kGroup)}};
  network.get_delay = [](const Datagram& datagram) { return delay_if(datagram.link == 0); };
  network.start_nodes();
  network.loss = 0.2;
  for (int call = 0; call < 20; ++call) {
    for (FieldNetwork::Host& host : network.hosts) host.arrivals.clear();
    UdpTemplate flow = make_template(fmt::format("10.99.0.1:{}", 2000 + call), fmt::format("{}:16384", kGroup));
    for (int index = 0; index < 25; ++index) {
      // As when the content shows the class, which a reload of the rules does for numbered packets.
      if (index == 0 || index == 3) {
        FieldNetwork::Host& host = network.hosts[0];
        host.settings.rules = {{.traffic_class = index == 0 ? TrafficClass::kDefault : TrafficClass::kVoice}};
        host.engine->update_settings(host.settings, host.get_now());
      }
      network.send_packet({0}, flow, 160);
      network.run_for(20ms);
    }
    network.run_for(1s);
    for (const std::size_t node : {1, 2}) network.expect_arrivals(node, 15, 1s);
  }
}

// The receiver's reload ends the connection just after the delivery, and before an acknowledgement arrives.
TEST(CommandDuplicateTest, AUnicastCommandIsNotResentToAPeerThatHasRenamedItsSender) {
  FieldNetwork network(2);
  bool loses_replies = false;
  network.get_delay = [&](const Datagram& datagram) {
    const bool is_hint = datagram.bytes[0] == kUnknownSessionType;
    return delay_if(datagram.link == 0 && (!loses_replies || datagram.source == 0 || is_hint), 3ms);
  };
  network.start_nodes();
  loses_replies = true;
  for (int count = 0; count < 2; ++count) {
    network.send_packet(0, FieldNetwork::get_address(1), FieldNetwork::kCommandPort);
    network.run_for(2ms);
  }
  FieldNetwork::Host& receiver = network.hosts[1];
  ASSERT_EQ(receiver.arrivals.size(), 1);
  receiver.settings.peers[0].name = "renamed";
  receiver.engine->update_settings(receiver.settings, receiver.get_now());
  network.run_for(3ms);
  loses_replies = false;
  network.run_for(2s);
  network.expect_arrivals(1, 1, 80ms);
}

class RandomIdentityTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomIdentityTest, NoPacketArrivesTwiceOrOutOfOrder) {
  SeededRandom random(GetParam());
  const auto draw_index = [&](std::size_t count) { return random.draw_integer() % count; };
  LanFleet fleet;
  draw_index(2) == 0 ? fleet.use_chain() : fleet.use_cellular();
  fleet.hosts[draw_index(2)].settings.links[1].is_metered = draw_index(2) == 0;
  fleet.loss = 0.03 * static_cast<double>(draw_index(3));
  fleet.start_nodes();
  // Without unicast copies, distant members never learn the gateways' certificates.
  const std::span ports = draw_index(3) == 0 ? std::span(kPorts).subspan(1, 2) : std::span(kPorts).subspan(0);
  fleet.send_traffic(ports, 200);
  for (int fault_count = 0; fault_count < 6; ++fault_count) {
    const std::size_t node = draw_index(kNodeCount);
    switch (draw_index(4)) {
      case 0:
        fleet.rename_node(node);
        break;
      case 1:
        fleet.rekey_node(node);
        break;
      case 2:
        fleet.start_node(node);
        break;
      default:
        fleet.start_node(1 - node % 2);
        fleet.hosts[node % 2].engine.reset();
    }
    fleet.send_traffic(ports, 10 + draw_index(200));
  }
  fleet.expect_order();
  EXPECT_GE(fleet.list_numbers(kPost + 1, FieldNetwork::kVoicePort, true).size(), 100);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomIdentityTest, make_seed_range(16), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel
