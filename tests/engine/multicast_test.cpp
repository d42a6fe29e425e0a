#include <gmock/gmock.h>

#include "engine/multicast/group_message.hpp"
#include "field_network.hpp"

namespace kestrel {
namespace {

using Datagram = FieldNetwork::Datagram;
using testing::IsEmpty;

constexpr auto kGroup = "239.2.3.1";
constexpr std::uint16_t kVoicePort = FieldNetwork::kVoicePort;
// Above every frame that holds no packet.
constexpr std::size_t kPayloadSize = 200;

// Node 0 sends, nodes 1 to 3 are members, and node 4 is not.
class MulticastTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const int member : {1, 2, 3}) network_.hosts[member].settings.groups = {{*parse_address(kGroup)}};
    network_.get_delay = [this](const Datagram& datagram) {
      if (datagram.source == 0 && datagram.bytes.size() > kPayloadSize) {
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
  EXPECT_TRUE(std::ranges::all_of(unicasts_, [](const Datagram& datagram) { return datagram.destination == 3; }));
  is_heard_ = [](const Datagram&) { return true; };
  send_stream(kVoicePort, 50);
  network_.expect_arrivals(3, 50, 150ms);
  send_stream(kVoicePort, 50);
  EXPECT_THAT(unicasts_, IsEmpty());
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
  const std::uint32_t old_key_id = read_group_key_id(broadcasts_.at(0).bytes);
  network_.remove_peer(0, 3);
  send_stream(kVoicePort, 100);
  for (const int member : {1, 2}) network_.expect_arrivals(member, 100, 150ms);
  EXPECT_THAT(network_.hosts[3].arrivals, IsEmpty());
  EXPECT_NE(read_group_key_id(broadcasts_.at(0).bytes), old_key_id);
}

TEST_F(MulticastTest, ReplacesTheKeyAfterAnHourWithoutLosingAPacket) {
  send_stream(kVoicePort, 10);
  const std::uint32_t old_key_id = read_group_key_id(broadcasts_.at(0).bytes);
  network_.run_for(1h - 5s);
  send_stream(kVoicePort, 400);
  for (const int member : {1, 2, 3}) network_.expect_arrivals(member, 400, 150ms);
  EXPECT_EQ(read_group_key_id(broadcasts_.front().bytes), old_key_id);
  EXPECT_NE(read_group_key_id(broadcasts_.back().bytes), old_key_id);
}

TEST_F(MulticastTest, ReplacesTheKeyAtARestart) {
  send_stream(kVoicePort, 10);
  const std::uint32_t old_key_id = read_group_key_id(broadcasts_.at(0).bytes);
  network_.start_node(0);
  send_stream(kVoicePort, 100);
  for (const int member : {1, 2, 3}) network_.expect_arrivals(member, 85, 150ms);
  EXPECT_NE(read_group_key_id(broadcasts_.at(0).bytes), old_key_id);
}

// A position lives long enough to outlast a restart.
TEST_F(MulticastTest, IgnoresReplayedFramesEvenAfterARestart) {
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

TEST(GroupMessageTest, RefusesInvalidSubscriptionsAndClasses) {
  const IpAddress group = *parse_address("ff05::1");
  EXPECT_EQ(decode_subscription(encode_subscription({1, {group}, 2, LinkId{0}})).value().groups, std::vector{group});
  EXPECT_FALSE(decode_subscription(encode_subscription({1, {*parse_address("10.0.0.1")}})));
  EXPECT_FALSE(decode_subscription(encode_subscription({1, std::vector(kMaxGroupCount + 1, group)})));
  EXPECT_TRUE(decode_group_packet(encode_group_packet({TrafficClass::kVoice})));
  EXPECT_FALSE(decode_group_packet(encode_group_packet({TrafficClass::kCommand})));
}

}  // namespace
}  // namespace kestrel
