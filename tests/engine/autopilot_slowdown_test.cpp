// RADIO_STATUS restores an autopilot's rates although its flow is not the one that was slowed.
#include "../traffic/classifier_fixture.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

class AutopilotSlowdownTest : public testing::Test {
 protected:
  static constexpr std::uint16_t kMavlinkPort = 14550;
  static constexpr std::size_t kFreePercentOffset = 12;

  AutopilotSlowdownTest() {
    network_.start_engines();
    // ArduPilot's rule.
    network_.observe_delivery = [this](ByteView packet) {
      const PacketInfo info = parse_ip_packet(packet).value();
      if (info.key.source_port != kMavlinkPort) return;
      ++report_count_;
      const int percent = info.payload[kFreePercentOffset];
      if (percent < 50) slowdown_ = std::min<Duration>(slowdown_ + (percent < 20 ? 60ms : 20ms), 2s);
      if (percent > 90) slowdown_ = std::max<Duration>(slowdown_ - 20ms, 0us);
    };
  }

  void send_telemetry(Duration duration, std::uint16_t source_port = 2000) {
    UdpTemplate header = TestFlow{.source_port = source_port}.make_template();
    header.key.destination_port = kMavlinkPort;
    for (int step = 0; step < duration / 5ms; ++step, network_.run_for(5ms)) {
      const bool is_heartbeat = step % 200 == 0;
      network_.send_packet(
          0, make_udp_packet(header, make_mavlink_frame(is_heartbeat ? kHeartbeat : kLogData, {.is_signed = true},
                                                        network_.make_payload(is_heartbeat ? 9 : 97))));
    }
  }

  void slow_autopilot() {
    network_.media[0].is_up = {false, false};
    send_telemetry(20s);
    ASSERT_GT(slowdown_, 500ms);
    network_.media[0].is_up = {true, true};
  }

  void restart_daemon() {
    network_.get_host(0).stop_engine();
    network_.get_host(0).start_engine();
    network_.run_for(3s);
  }

  EngineNetwork network_{2, {make_mesh(), make_radio()}};
  Duration slowdown_{};
  int report_count_ = 0;
};

TEST_F(AutopilotSlowdownTest, EndsAfterRestartsOfTheDaemon) {
  slow_autopilot();
  restart_daemon();
  restart_daemon();
  send_telemetry(30s);
  EXPECT_EQ(slowdown_, 0us);
  report_count_ = 0;
  restart_daemon();
  send_telemetry(5s);
  EXPECT_EQ(report_count_, 0);
}

TEST_F(AutopilotSlowdownTest, EndsAfterAChangeOfTheSourcePort) {
  slow_autopilot();
  network_.run_for(5s);
  send_telemetry(30s, 2001);
  EXPECT_EQ(slowdown_, 0us);
}

}  // namespace
}  // namespace kestrel
