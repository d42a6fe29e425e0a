#include <gmock/gmock.h>

#include <set>

#include "field_network.hpp"
#include "group/group_frame.hpp"

namespace kestrel {
namespace {

using Datagram = FieldNetwork::Datagram;
using testing::IsEmpty;

constexpr auto kGroup = "239.2.3.1";
constexpr std::uint16_t kVoicePort = FieldNetwork::kVoicePort;
// Above every frame that holds no packet.
constexpr std::size_t kPayloadSize = 200;

std::uint32_t read_key_id(ByteView frame) { return read_group_frame_header(frame).value().key_id; }

// Node 0 sends, nodes 1 to 3 are members, and node 4 is not.
class MulticastTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const int member : {1, 2, 3}) network_.hosts[member].settings.groups = {{*parse_address(kGroup)}};
    network_.get_delay = [this](const Datagram& datagram) {
      if ((datagram.source == 0 || !datagram.is_broadcast) && datagram.bytes.size() > kPayloadSize) {
        (datagram.is_broadcast ? broadcasts_ : unicasts_).push_back(datagram);
      }
      return delay_if(is_heard_(datagram));
    };
    network_.start_nodes();
  }

  void send_stream(std::uint16_t port, std::size_t count) {
    broadcasts_.clear();
    unicasts_.clear();
    network_.send_stream(0, kGroup, port, count, kPayloadSize);
  }

  [[nodiscard]] std::set<std::size_t> list_unicast_destinations() const {
    std::set<std::size_t> destinations;
    for (const Datagram& datagram : unicasts_) destinations.insert(datagram.destination);
    return destinations;
  }

  FieldNetwork network_{5};
  std::function<bool(const Datagram&)> is_heard_ = [](const Datagram&) { return true; };
  std::vector<Datagram> broadcasts_;
  std::vector<Datagram> unicasts_;
};

TEST_F(MulticastTest, ReachesMembersByBroadcastAlone) {
  network_.loss = 0.1;
  send_stream(kVoicePort, 300);
  for (const int member : {1, 2, 3}) network_.expect_arrivals(member, 298, 150ms);
  EXPECT_THAT(network_.hosts[4].arrivals, IsEmpty());
  EXPECT_THAT(unicasts_, IsEmpty());
}

TEST_F(MulticastTest, ReachesANodeOffTheMeshThroughItsGatewayInOneCopy) {
  // Node 3 has one metered link, on which only node 1 answers.
  network_.hosts[3].settings.links[1].is_metered = true;
  std::size_t uplink_bytes = 0;
  network_.get_delay = [&](const Datagram& datagram) {
    if (datagram.source != 3 && datagram.destination != 3) return delay_if(datagram.link == 0);
    const bool is_heard = datagram.link == 1 && (datagram.source == 1 || datagram.destination == 1);
    if (is_heard && datagram.source == 3) uplink_bytes += datagram.bytes.size();
    return delay_if(is_heard, 300ms);
  };
  network_.hosts[0].settings.groups = network_.hosts[1].settings.groups;
  network_.start_nodes();
  network_.run_for(15s);
  // The first packets confirm that the fast link to node 3 has failed, as they do for a unicast flow.
  send_stream(kVoicePort, 20);
  send_stream(kVoicePort, 100);
  network_.expect_arrivals(3, 100, 800ms);

  uplink_bytes = 0;
  network_.send_stream(3, FieldNetwork::get_address(1), kVoicePort, 200, kPayloadSize);
  const std::size_t first_unicast_bytes = std::exchange(uplink_bytes, 0);
  network_.send_stream(3, kGroup, kVoicePort, 200, kPayloadSize);
  for (const int member : {0, 1, 2}) network_.expect_arrivals(member, 200, 800ms);
  EXPECT_THAT(network_.hosts[4].arrivals, IsEmpty());
  // Only the description of a group's flow is longer, which is repeated for the first round trip.
  EXPECT_LT(uplink_bytes, first_unicast_bytes * 101 / 100);
  uplink_bytes = 0;
  network_.send_stream(3, FieldNetwork::get_address(1), kVoicePort, 200, kPayloadSize);
  const std::size_t unicast_bytes = std::exchange(uplink_bytes, 0);
  network_.send_stream(3, kGroup, kVoicePort, 200, kPayloadSize);
  constexpr std::size_t kKeepaliveSize = 64;  // One may fall in either period.
  EXPECT_LE(uplink_bytes, unicast_bytes + kKeepaliveSize);
}

TEST_F(MulticastTest, UsesUnicastWhereNoBroadcastArrives) {
  is_heard_ = [](const Datagram& datagram) { return !datagram.is_broadcast; };
  network_.start_nodes();
  send_stream(kVoicePort, 50);
  for (const int member : {1, 2, 3}) network_.expect_arrivals(member, 50, 150ms);
  EXPECT_THAT(broadcasts_, IsEmpty());
}

TEST_F(MulticastTest, KeepsTheOrderOfABurstThatSpansSeveralFrames) {
  network_.send_packet(0, kGroup, FieldNetwork::kPositionPort);
  network_.run_for(1s);
  network_.loss = 0.1;
  for (int index = 0; index < 40; ++index) network_.send_packet(0, kGroup, FieldNetwork::kPositionPort, 800);
  network_.run_for(1s);
  for (const int member : {1, 2, 3}) network_.expect_arrivals(member, 40, 500ms);
}

TEST_F(MulticastTest, MovesAMemberToUnicastAndBack) {
  send_stream(kVoicePort, 10);
  is_heard_ = [](const Datagram& datagram) { return !datagram.is_broadcast || datagram.destination != 3; };
  send_stream(kVoicePort, 200);
  network_.expect_arrivals(1, 200, 150ms);
  network_.expect_arrivals(3, 165, 150ms);
  EXPECT_FALSE(std::ranges::any_of(
      unicasts_, [](const Datagram& datagram) { return datagram.source == 0 && datagram.destination != 3; }));
  // Node 3 may have been a forwarder, and has then served its new parents for a moment.
  send_stream(kVoicePort, 50);
  for (const int member : {1, 2, 3}) network_.expect_arrivals(member, 50, 150ms);
  EXPECT_THAT(list_unicast_destinations(), testing::ElementsAre(3));
  is_heard_ = [](const Datagram&) { return true; };
  send_stream(kVoicePort, 50);
  network_.expect_arrivals(3, 50, 150ms);
  send_stream(kVoicePort, 50);
  EXPECT_THAT(unicasts_, IsEmpty());
}

TEST_F(MulticastTest, RequestsUnicastOnAnotherLinkWhenAnIdlePathFails) {
  send_stream(kVoicePort, 10);
  network_.hosts[3].arrivals.clear();
  for (int index = 0; index < 200; ++index) {
    if (index == 50) {
      is_heard_ = [](const Datagram& datagram) {
        return datagram.link != 0 || (datagram.source != 3 && datagram.destination != 3);
      };
    }
    network_.send_packet(0, kGroup, kVoicePort, kPayloadSize);
    network_.run_for(20ms);
  }
  network_.expect_arrivals(3, 175, 150ms);
}

TEST_F(MulticastTest, FallsBackAtOnceWhenTheInterfaceGoesDown) {
  network_.hosts[0].engine->set_link_state(LinkId{0}, false, 0, network_.hosts[0].get_now());
  send_stream(kVoicePort, 50);
  for (const int member : {1, 2, 3}) network_.expect_arrivals(member, 50, 150ms);
}

TEST_F(MulticastTest, ReachesAMemberThroughARelay) {
  is_heard_ = [](const Datagram& datagram) {
    return std::minmax(datagram.source, datagram.destination) != std::minmax<std::size_t>(0, 3);
  };
  network_.run_for(15s);
  send_stream(kVoicePort, 100);
  for (const int member : {1, 2, 3}) network_.expect_arrivals(member, 100, 150ms);
}

TEST_F(MulticastTest, NeverBroadcastsCommands) {
  send_stream(FieldNetwork::kCommandPort, 50);
  for (const int member : {1, 2, 3}) network_.expect_arrivals(member, 50, 80ms);
  EXPECT_THAT(broadcasts_, IsEmpty());
}

TEST_F(MulticastTest, RefusesACommandUnderAGroupKey) {
  FieldNetwork::Host& sender = network_.hosts[0];
  sender.settings.rules[0].traffic_class = TrafficClass::kVoice;
  sender.engine->update_settings(sender.settings, sender.get_now());
  send_stream(FieldNetwork::kCommandPort, 10);
  EXPECT_FALSE(broadcasts_.empty());
  EXPECT_THAT(network_.hosts[1].arrivals, IsEmpty());
}

TEST_F(MulticastTest, ReplacesTheKeyWhenAPeerIsRevoked) {
  send_stream(kVoicePort, 10);
  const std::uint32_t old_key_id = read_key_id(broadcasts_.at(0).bytes);
  network_.remove_peer(0, 3);
  send_stream(kVoicePort, 100);
  for (const int member : {1, 2}) network_.expect_arrivals(member, 100, 150ms);
  EXPECT_THAT(network_.hosts[3].arrivals, IsEmpty());
  EXPECT_NE(read_key_id(broadcasts_.at(0).bytes), old_key_id);
}

TEST_F(MulticastTest, APeerThatOneNodeRemovesStillTalksWithItsOtherPeers) {
  network_.remove_peer(1, 3);
  send_stream(kVoicePort, 100);
  network_.expect_arrivals(3, 90, 150ms);
  send_stream(kVoicePort, 100);
  for (const int member : {1, 2, 3}) network_.expect_arrivals(member, 100, 150ms);
  network_.send_stream(3, kGroup, kVoicePort, 100);
  network_.expect_arrivals(2, 100, 150ms);
  EXPECT_THAT(network_.hosts[1].arrivals, IsEmpty());
}

TEST_F(MulticastTest, ReplacesTheKeyWhenARestartRemovesAPeer) {
  FieldNetwork::Host& host = network_.hosts[1];
  host.engine.reset();
  network_.remove_peer(1, 3);
  network_.start_node(1);
  const std::array former_keys{derive_public_key(network_.hosts[2].settings.private_key),
                               derive_public_key(network_.hosts[3].settings.private_key)};
  host.engine->revoke_former_peers(former_keys, host.get_now());
  network_.run_for(4s);
  // Node 3 now gets only what its remaining peers send it directly.
  network_.get_delay = [](const FieldNetwork::Datagram& datagram) {
    return delay_if(datagram.is_broadcast || datagram.destination != 3);
  };
  network_.send_stream(0, kGroup, kVoicePort, 50);
  for (const int member : {1, 2}) network_.expect_arrivals(member, 50, 150ms);
  EXPECT_THAT(network_.hosts[3].arrivals, IsEmpty());
}

TEST_F(MulticastTest, ReplacesTheKeyAfterAnHourWithoutLosingAPacket) {
  const auto sample_key_id = [&] {
    send_stream(kVoicePort, 1);
    return read_key_id(broadcasts_.at(0).bytes);
  };
  // The key that the nodes have agreed on at their start is replaced within two minutes.
  const std::uint32_t first_key_id = sample_key_id();
  for (int count = 0; count < 240 && sample_key_id() == first_key_id; ++count) continue;
  const std::uint32_t old_key_id = sample_key_id();
  EXPECT_NE(old_key_id, first_key_id);
  network_.run_for(1h - 5s);
  send_stream(kVoicePort, 400);
  for (const int member : {1, 2, 3}) network_.expect_arrivals(member, 400, 150ms);
  EXPECT_EQ(read_key_id(broadcasts_.front().bytes), old_key_id);
  EXPECT_NE(read_key_id(broadcasts_.back().bytes), old_key_id);
}

TEST_F(MulticastTest, UsesNewNoncesAfterARestart) {
  send_stream(kVoicePort, 10);
  const GroupFrameHeader old_header = read_group_frame_header(broadcasts_.at(0).bytes).value();
  network_.start_node(0);
  send_stream(kVoicePort, 100);
  for (const int member : {1, 2, 3}) network_.expect_arrivals(member, 85, 150ms);
  EXPECT_NE(read_group_frame_header(broadcasts_.back().bytes)->sender_nonce, old_header.sender_nonce);
  // A restart must not make the whole fleet change its key.
  EXPECT_EQ(read_key_id(broadcasts_.back().bytes), old_header.key_id);
}

TEST_F(MulticastTest, KeepsTheOrderOfAFlowAcrossARestartOfItsSender) {
  const auto send_position = [&] {
    network_.send_packet(0, kGroup, FieldNetwork::kPositionPort, kPayloadSize);
    network_.run_for(2ms);
  };
  send_position();
  network_.run_for(1s);
  // The members hold the third packet for the second, whose repeats end with the restart.
  is_heard_ = [](const Datagram&) { return false; };
  send_position();
  is_heard_ = [](const Datagram&) { return true; };
  send_position();
  network_.start_node(0);
  for (int index = 0; index < 400; ++index) send_position();
  network_.run_for(1s);
  for (const int member : {1, 2, 3}) network_.expect_arrivals(member, 200, 500ms);
}

// A position lives long enough to outlast a restart.
TEST_F(MulticastTest, IgnoresReplayedFramesEvenAfterARestart) {
  send_stream(kVoicePort, 1);
  send_stream(kVoicePort, 0);
  network_.send_packet(0, kGroup, FieldNetwork::kPositionPort, kPayloadSize);
  network_.run_for(20ms);
  network_.start_node(1);
  for (int round = 0; round < 60; ++round) {
    network_.run_for(10ms);
    for (const Datagram& datagram : std::vector(broadcasts_)) network_.receive_datagram(datagram);
  }
  for (const int member : {1, 2, 3}) EXPECT_EQ(network_.hosts[member].arrivals.size(), 1);
}

TEST_F(MulticastTest, IgnoresLateAndAlteredFrames) {
  send_stream(kVoicePort, 1);
  send_stream(kVoicePort, 0);
  is_heard_ = [](const Datagram& datagram) { return !datagram.is_broadcast; };
  network_.send_packet(0, kGroup, kVoicePort, kPayloadSize);
  network_.run_for(10ms);
  const Datagram original = broadcasts_.at(0);
  for (std::size_t index = 0; index < original.bytes.size(); ++index) {
    Datagram altered = original;
    altered.bytes[index] ^= 1;
    network_.receive_datagram(altered);
    altered.bytes.resize(index);
    network_.receive_datagram(altered);
  }
  network_.run_for(140ms);
  network_.receive_datagram(original);
  EXPECT_THAT(network_.hosts[original.destination].arrivals, IsEmpty());
}

TEST_F(MulticastTest, FollowsGroupsThatAReloadChanges) {
  std::swap(network_.hosts[3].settings.groups, network_.hosts[4].settings.groups);
  for (auto& host : network_.hosts) host.engine->update_settings(host.settings, host.get_now());
  network_.run_for(100ms);
  send_stream(kVoicePort, 50);
  network_.expect_arrivals(4, 50, 150ms);
  EXPECT_THAT(network_.hosts[3].arrivals, IsEmpty());
}

TEST(DirectedMulticastTest, SendsFewerFramesThanPacketsWhereNoBroadcastArrives) {
  constexpr std::size_t kMemberCount = 10;
  constexpr std::size_t kPacketCount = 300;
  FieldNetwork network(kMemberCount + 1);
  for (auto& host : network.hosts) host.settings.groups = {{*parse_address(kGroup)}};
  std::size_t frame_count = 0;
  network.get_delay = [&](const Datagram& datagram) {
    const bool is_heard = datagram.link == 0 && !datagram.is_broadcast;
    if (is_heard && (datagram.source == 0 || datagram.destination == 0)) ++frame_count;
    return delay_if(is_heard);
  };
  network.start_nodes();
  frame_count = 0;
  network.send_stream(0, kGroup, kVoicePort, kPacketCount, 60);
  for (std::size_t member = 1; member <= kMemberCount; ++member) network.expect_arrivals(member, kPacketCount, 150ms);
  EXPECT_LT(frame_count, kMemberCount * kPacketCount);
}

TEST(OverloadedMemberTest, GetsUnicastCopiesWhileItsOwnVoiceFillsItsUplink) {
  FieldNetwork network(2);
  network.hosts[1].settings.groups = {{*parse_address(kGroup)}};
  network.hosts[1].settings.links[1].rate_kbit = 1000;
  bool is_on_mesh = true;
  network.get_delay = [&](const Datagram& datagram) {
    return delay_if(datagram.link == 0 ? is_on_mesh : !datagram.is_broadcast);
  };
  network.start_nodes();
  network.send_stream(0, kGroup, kVoicePort, 50);
  network.hosts[1].arrivals.clear();
  is_on_mesh = false;
  for (int index = 0; index < 250; ++index) {
    network.send_packet(0, kGroup, kVoicePort);
    for (int count = 0; count < 10; ++count) {
      network.send_packet(1, FieldNetwork::get_address(0), kVoicePort, 800);
      network.run_for(2ms);
    }
  }
  network.expect_arrivals(1, 180, 150ms);
}

}  // namespace
}  // namespace kestrel
