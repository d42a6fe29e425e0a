#include <gtest/gtest.h>

#include "engine_network.hpp"

namespace kestrel {
namespace {

// Returns the mean ratio of the usable video rate to the path's rate, while the link stalls for `stall` in each 2 s.
double measure_usable_share(Duration stall) {
  TestMedium medium = make_lte();
  medium.rate_kbit = 4000;
  EngineNetwork network(2, {medium});
  network.start_engines();
  constexpr int kWarmupCount = 5;
  constexpr int kSampleCount = 10;
  double share_sum = 0;
  for (int cycle = 0; cycle < kWarmupCount + kSampleCount; ++cycle) {
    network.media[0].hold_end = network.get_time() + stall;
    network.run_traffic(std::vector(4, TestFlow{0, 1, TrafficClass::kVideo}), 1100, 33ms, 2s);
    const PeerStatus status = network.get_host(0).get_peer_status(1);
    if (cycle >= kWarmupCount) share_sum += status.usable_video_rate_kbit / status.paths.at(0).allowed_rate_kbit;
  }
  return share_sum / kSampleCount;
}

TEST(EncoderRateTest, FallsWhileFramesMissTheirDeadline) {
  EXPECT_LT(measure_usable_share(300ms), 0.6 * measure_usable_share(0ms));
}

}  // namespace
}  // namespace kestrel
