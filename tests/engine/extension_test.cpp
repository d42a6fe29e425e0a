// A node receives the extensions of a later release.
#include <gtest/gtest.h>

#include "../traffic/packet_builder.hpp"
#include "engine/relay/relay_message.hpp"
#include "faulty_peer.hpp"
#include "group/group_frame.hpp"

namespace kestrel {
namespace {

constexpr ExtensionType kUnknownType{UINT16_MAX};
constexpr std::array<std::uint8_t, 3> kValue = {0x20, 0xff, 0x00};

TEST(ExtensionTest, PacketAfterAnUnknownExtensionIsDelivered) {
  FaultyPeer peer;
  const FlowId flow = make_flow_id(TrafficClass::kDefault, 0);
  const Bytes packet =
      make_udp_packet(TestFlow{FaultyPeer::kIndex, 0, TrafficClass::kDefault}.make_template(), Bytes(20));
  peer.send_records(encode_records(ExtensionRecord{kUnknownType, kValue}, FlowRecord{flow},
                                   PacketRecord{.flow = flow, .payload_size = packet.size(), .bytes = packet}));
  peer.run_for(100ms);
  EXPECT_EQ(peer.delivered_count, 1U);
  EXPECT_EQ(peer.get_victim().get_rejected_count(FrameError::kMalformed), 0U);
}

TEST(ExtensionTest, RelayMessageKeepsAnUnknownExtension) {
  const Bytes frame(30, 7);
  RelayMessage message{.onward_hops = {{NodeTag{1}, 2}}, .frame = frame};
  message.extensions.add_extension({kUnknownType, kValue});
  const Bytes bytes = encode_relay_message(message);
  const RelayMessage decoded = decode_relay_message(bytes).value();
  EXPECT_TRUE(std::ranges::equal(decoded.frame, frame));
  EXPECT_TRUE(std::ranges::equal(decoded.extensions.find_value(kUnknownType).value(), kValue));
  EXPECT_EQ(encode_relay_message(decoded), bytes);
  EXPECT_FALSE(decode_relay_message(ByteView(bytes).first(bytes.size() - frame.size() - 2)));
}

TEST(ExtensionTest, BroadcastFrameKeepsItsPacketsAfterAnUnknownExtension) {
  const Bytes payload(30, 7);
  const TimePoint now{1h};
  GroupFrame frame{.send_time = now, .link_sequence = 3, .entries = {{{{TrafficClass::kVoice}, 5, 0, payload}, {now}}}};
  frame.extensions.add_extension({kUnknownType, kValue});
  Aead seal_cipher(CipherKind::kDatagram, SecretKey{});
  Aead open_cipher(CipherKind::kDatagram, SecretKey{});
  const Bytes bytes = seal_group_frame({}, frame, seal_cipher);
  Bytes plaintext(bytes.size());
  const GroupFrame opened = open_group_frame(bytes, open_cipher, plaintext).value();
  EXPECT_EQ(opened.link_sequence, frame.link_sequence);
  EXPECT_TRUE(std::ranges::equal(opened.extensions.find_value(kUnknownType).value(), kValue));
  EXPECT_FALSE(opened.extensions.find_value(ExtensionType::kFeatures));
  ASSERT_EQ(opened.entries.size(), 1U);
  EXPECT_TRUE(std::ranges::equal(opened.entries[0].packet.bytes, payload));
}

}  // namespace
}  // namespace kestrel
