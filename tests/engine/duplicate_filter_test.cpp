#include "engine/group/duplicate_filter.hpp"

#include <gtest/gtest.h>

#include "../traffic/packet_builder.hpp"

namespace kestrel {
namespace {

class DuplicateFilterTest : public testing::Test {
 protected:
  bool admit_packet(std::uint32_t number, std::uint32_t sender, TrafficClass traffic_class = TrafficClass::kDefault,
                    Duration age = 1ms) {
    now_ += 100us;
    const DuplicateFilter::Copy copy{NodeTag{sender}, traffic_class, now_ - age};
    return !filter_.admit_packet(*parse_ip_packet(make_udp_packet(flow_, encode_integer(number, 4))), copy, now_);
  }

  UdpTemplate flow_ = make_template("192.168.7.2:9", "239.2.3.1:9");
  DuplicateFilter filter_;
  TimePoint now_{100s};
};

TEST_F(DuplicateFilterTest, KeepsEqualDatagramsOfOnePeerAndTheOrderAcrossPeers) {
  for (const std::uint32_t sender : {0, 1}) {
    for (int count = 0; count < 3; ++count) EXPECT_EQ(admit_packet(1, sender), sender == 0);
  }
  EXPECT_TRUE(admit_packet(3, 0));
  EXPECT_FALSE(admit_packet(2, 1));
  now_ += 1s;
  EXPECT_TRUE(admit_packet(4, 1));
}

TEST_F(DuplicateFilterTest, ASlowSenderDeliversOnlyRealTimePacketsThatAreNewerThanTheLast) {
  EXPECT_TRUE(admit_packet(3, 0, TrafficClass::kVoice));
  now_ += 500ms;
  EXPECT_FALSE(admit_packet(2, 1, TrafficClass::kVoice, 600ms));
  now_ += 200ms;
  EXPECT_TRUE(admit_packet(4, 1, TrafficClass::kVoice, 600ms));
}

TEST_F(DuplicateFilterTest, AnEqualRealTimeDatagramFromANewKeyIsNoCopyOfAnOldOne) {
  EXPECT_TRUE(admit_packet(1, 0, TrafficClass::kCommand));
  now_ += 2s;
  EXPECT_TRUE(admit_packet(1, 1, TrafficClass::kCommand));
}

TEST_F(DuplicateFilterTest, DropsTheCopiesOfABurstThatIsLongerThanItsList) {
  for (std::uint32_t number = 0; number < 6000; ++number) ASSERT_TRUE(admit_packet(number, 0));
  now_ += 1s;
  for (std::uint32_t number = 0; number < 6000; ++number) ASSERT_FALSE(admit_packet(number, 1));
  EXPECT_TRUE(admit_packet(6000, 1));
}

TEST_F(DuplicateFilterTest, DropsADefaultPacketThatItsFlowsVoiceHasOvertaken) {
  EXPECT_TRUE(admit_packet(0, 0));
  EXPECT_TRUE(admit_packet(3, 0, TrafficClass::kVoice));
  now_ += 300ms;
  EXPECT_FALSE(admit_packet(1, 0));
  now_ += 2s;
  EXPECT_TRUE(admit_packet(4, 0));
}

TEST_F(DuplicateFilterTest, KeepsTheDefaultPacketsOfAFlowWhoseDscpSelectsVoice) {
  flow_.traffic_class_byte = 46 << 2;
  EXPECT_TRUE(admit_packet(0, 0, TrafficClass::kVoice));
  flow_.traffic_class_byte = 0;
  EXPECT_TRUE(admit_packet(1, 0));
}

}  // namespace
}  // namespace kestrel
