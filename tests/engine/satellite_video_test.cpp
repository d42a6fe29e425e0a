// Commands that share their only link, a slow one, with video that exceeds it.
#include <fmt/core.h>

#include "../traffic/packet_builder.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

constexpr Duration kWarmupDuration = 5s;
constexpr std::size_t kCommandSize = 23;
constexpr std::size_t kVideoPacketSize = 1100;
constexpr int kPacketsPerVideoFrame = 15;

// Sends 4 Mbit/s of video for `duration`. The median command must wait for less than twice video's queue limit.
void expect_short_queue(TestMedium medium, Duration duration) {
  SCOPED_TRACE(fmt::format("rate_kbit={} delay_ms={} jitter_us={} loss={}", medium.rate_kbit, medium.delay / 1ms,
                           medium.jitter.count(), medium.loss));
  medium.buffer_duration = 1s;
  EngineNetwork network(2, {medium});
  network.start_engines(5s);
  std::map<Bytes, Duration> send_times;
  std::vector<Duration> ages;
  double video_bytes = 0;
  network.observe_delivery = [&](ByteView packet) {
    if (packet.size() > kVideoPacketSize) video_bytes += kVideoPacketSize;
    const ByteView payload = packet.last(kCommandSize);
    if (const auto entry = send_times.find(Bytes(payload.begin(), payload.end())); entry != send_times.end()) {
      ages.push_back(network.get_time() - entry->second);
    }
  };
  for (Duration time{}; time < duration; time += 1ms, network.run_for(1ms)) {
    if (time % 20ms == 0us) {
      const Bytes payload = network.make_payload(kCommandSize);
      if (time >= kWarmupDuration) send_times.emplace(payload, network.get_time());
      network.send_packet(0, make_udp_packet(TestFlow{}.make_template(), payload));
    }
    for (int index = 0; time % 33ms == 0us && index < kPacketsPerVideoFrame; ++index) {
      network.send_udp_packet({0, 1, TrafficClass::kVideo}, kVideoPacketSize);
    }
  }
  network.run_for(3s);
  expect_delivery(network, 0);
  ASSERT_GE(ages.size(), 0.99 * send_times.size());
  std::ranges::sort(ages);
  EXPECT_LT((ages[ages.size() / 2] - medium.delay - medium.jitter / 2) / 1ms, 50);
  EXPECT_GT(video_bytes / to_seconds(duration), 0.5 * 125 * medium.rate_kbit);
}

TEST(SatelliteVideoTest, VideoKeepsItsQueueShortBesideCommands) {
  for (const double rate_kbit : {600, 2000}) {
    for (const Duration jitter : {0ms, 15ms}) {
      for (const double loss : {0.0, 0.1}) {
        TestMedium medium = make_satellite(loss);
        medium.rate_kbit = rate_kbit;
        medium.jitter = jitter;
        expect_short_queue(medium, 20s);
      }
    }
  }
}

// Without jitter, a queue that never empties looks like a longer route.
TEST(SatelliteVideoTest, QueueDoesNotGrowOverMinutes) { expect_short_queue(make_satellite(), 200s); }

}  // namespace
}  // namespace kestrel
