#include "group/group_secrets.hpp"

#include <gmock/gmock.h>

#include "../traffic/packet_builder.hpp"
#include "base/random.hpp"

namespace kestrel {
namespace {

using OpenError = GroupSecrets::OpenError;
using testing::VariantWith;

constexpr IpAddress kGroup{{239, 1, 1, 1}};
constexpr IpAddress kOtherGroup{{239, 1, 1, 2}};

class GroupSecretsTest : public testing::Test {
 protected:
  void SetUp() override {
    for (GroupSecrets* secrets : {&sender_, &receiver_}) {
      for (const IpAddress& group : {kGroup, kOtherGroup}) secrets->add_group(group, /*is_listed=*/true, now_);
    }
    receiver_.add_secret(kGroup, sender_.get_version(kGroup), sender_.get_seed(kGroup), now_);
  }

  [[nodiscard]] GroupPacket make_packet(std::string_view destination) const {
    return {{.traffic_class = TrafficClass::kVoice, .udp_template = make_template("10.0.0.1:9", destination)},
            5,
            0,
            payload_};
  }
  GroupPacket seal_packet(const GroupPacket& packet, const IpAddress& group) {
    return sender_.seal_packet(packet, group, sealed_bytes_, now_);
  }
  auto open_packet(const GroupPacket& packet) { return receiver_.open_packet(packet, opened_bytes_); }

  SecretKey draw_master() {
    SecretKey master;
    random_.fill_bytes(master.bytes);
    return master;
  }

  SeededRandom random_{1};
  TimePoint now_{1h};
  GroupSecrets sender_{draw_master()};
  GroupSecrets receiver_{draw_master()};
  Bytes payload_ = encode_text("one packet of speech");
  Bytes sealed_bytes_;
  Bytes opened_bytes_;
};

TEST_F(GroupSecretsTest, SealsEachGroupUnderItsOwnSecret) {
  const GroupPacket sealed = seal_packet(make_packet("239.1.1.1:9"), kGroup);
  EXPECT_NE(copy_bytes(sealed.bytes.first(payload_.size())), payload_);
  EXPECT_EQ(copy_bytes(std::get<GroupPacket>(open_packet(sealed)).bytes), payload_);
  EXPECT_THAT(open_packet(seal_packet(make_packet("239.1.1.2:9"), kOtherGroup)),
              VariantWith<OpenError>(OpenError::kUnknownSecret));
}

TEST_F(GroupSecretsTest, AForwarderCannotAlterAPacket) {
  const std::vector<std::function<void(GroupPacket&)>> alterations = {
      [](GroupPacket& packet) { ++packet.sequence; },
      [](GroupPacket& packet) { ++packet.stream.id; },
      [](GroupPacket& packet) { packet.stream.origin = NodeTag{9}; },
      [](GroupPacket& packet) { ++packet.stream.udp_template->key.destination_port; },
      [](GroupPacket& packet) { packet.bytes = packet.bytes.first(3); },
      [&](GroupPacket& /*packet*/) { sealed_bytes_[0] ^= 1; }};
  for (const auto& alter_packet : alterations) {
    GroupPacket packet = seal_packet(make_packet("239.1.1.1:9"), kGroup);
    alter_packet(packet);
    EXPECT_THAT(open_packet(packet), VariantWith<OpenError>(OpenError::kForged));
  }
}

TEST_F(GroupSecretsTest, AMemberOfOneGroupCannotSendToAnother) {
  const Bytes ip_packet = make_udp_packet(make_template("10.0.0.1:9", "239.1.1.2:9"), payload_);
  EXPECT_THAT(open_packet(seal_packet({.stream = {TrafficClass::kVoice}, .bytes = ip_packet}, kGroup)),
              VariantWith<OpenError>(OpenError::kForged));
}

TEST_F(GroupSecretsTest, ASecretThatHasHardlySpreadIsReplacedAtOnce) {
  const GroupPacket packet = make_packet("239.1.1.1:9");
  for (const std::uint8_t rank : {1, 2}) {
    seal_packet(packet, kGroup);
    now_ += 100ms;
    sender_.add_secret(kGroup, {true, rank}, SecretSeed{rank}, now_);
  }
  receiver_.add_secret(kGroup, sender_.get_version(kGroup), sender_.get_seed(kGroup), now_);
  EXPECT_TRUE(std::holds_alternative<GroupPacket>(open_packet(seal_packet(packet, kGroup))));
}

TEST_F(GroupSecretsTest, TheSecretOfANewOrUnlistedNodeYields) {
  for (int count = 0; count < 20; ++count) {
    GroupSecrets unlisted(draw_master());
    unlisted.add_group(kGroup, /*is_listed=*/false, now_);
    EXPECT_TRUE(receiver_.get_version(kGroup).replaces(unlisted.get_version(kGroup)));
    GroupSecrets restarted(draw_master());
    restarted.add_group(kGroup, /*is_listed=*/true, now_ + 1min);
    sender_.run_timeouts(now_ + 1min);
    EXPECT_TRUE(sender_.get_version(kGroup).replaces(restarted.get_version(kGroup)));
  }
}

}  // namespace
}  // namespace kestrel
