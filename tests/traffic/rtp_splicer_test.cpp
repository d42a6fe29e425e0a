#include "traffic/rtp_splicer.hpp"

#include "classifier_fixture.hpp"

namespace kestrel {
namespace {

TEST(RtpSplicer, RewritesAWholeIpPacketWithAValidChecksum) {
  SeededRandom random(1);
  for (int count = 0; count < 2000; ++count) {
    const auto timestamp = static_cast<std::uint32_t>(random.draw_integer());
    const auto sequence = static_cast<std::uint16_t>(random.draw_integer());
    RtpSplicer splicer;
    Bytes main = make_rtp_packet(timestamp, true, {0x41, 1}, 96, sequence);
    const Bytes original = main;
    splicer.observe_main_packet(parse_rtp_packet(main).value(), TimePoint{1s}, true);
    splicer.rewrite_packet(main, 0, TimePoint{1s});
    ASSERT_EQ(main, original);

    Bytes small = make_rtp_packet(random.draw_integer(), true, {0x67, 2, 3}, 99, random.draw_integer());
    small[8] = 0xee;  // A byte of the SSRC.
    Bytes packet = make_udp_packet(make_template("[fd00::1]:4001", "[fd00::2]:5700"), small);
    const std::size_t offset = packet.size() - small.size();
    replace_udp_ports(packet, offset, 4000, 5600);
    splicer.start_group(VideoSource::kFallback, parse_rtp_packet(small).value(), TimePoint{1500ms});
    splicer.rewrite_packet(packet, offset, TimePoint{1500ms});
    ASSERT_EQ(packet, make_udp_packet(make_template("[fd00::1]:4000", "[fd00::2]:5600"),
                                      make_rtp_packet(timestamp + 45'000, true, {0x67, 2, 3}, 96, sequence + 1)));
  }
}

TEST(FallbackRule, PairsThePortsInTheirOrder) {
  Classifier classifier({{.traffic_class = TrafficClass::kVideo,
                          .destination_ports = {{7000, 7000}, {6000, 6002}},
                          .fallback_ports = {{8000, 8001}, {8100, 8101}}}});
  const auto find_main_port = [&](std::string_view destination) {
    const Bytes packet = make_udp_packet(make_template("10.0.0.1:4000", destination), Bytes(20));
    PacketInfo info = parse_ip_packet(packet).value();
    const Classification classification = classifier.classify_packet(info, TimePoint{1s});
    EXPECT_EQ(classification.traffic_class, TrafficClass::kVideo);
    return classification.main_port;
  };
  EXPECT_EQ(find_main_port("10.0.0.2:8000"), 7000);
  EXPECT_EQ(find_main_port("10.0.0.2:8001"), 6000);
  EXPECT_EQ(find_main_port("10.0.0.2:8101"), 6002);
  EXPECT_EQ(find_main_port("10.0.0.2:6001"), 6001);
  EXPECT_EQ(find_main_port("239.0.0.2:8000"), 7000);
}

}  // namespace
}  // namespace kestrel
