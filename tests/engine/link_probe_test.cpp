#include "engine/link/link_probe.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

// Returns the bytes per second that may leave during a probe of 1 s, after `arrival_rate` has lasted as long.
double measure_spare_rate(double arrival_rate) {
  constexpr std::size_t kFrameSize = 100;
  LinkProbe probe;
  TimePoint now{1h};
  for (int step = 0; step < 1000; ++step) probe.add_arrived_bytes(arrival_rate / 1000, now += 1ms);
  probe.extend_until(now + 1s, now);
  double byte_count = 0;
  for (; probe.is_active(now); now += 1ms) {
    for (; probe.get_ready_time() <= now; byte_count += kFrameSize) probe.add_sent_frame(kFrameSize, now);
  }
  EXPECT_LE(probe.get_ready_time(), now);
  return byte_count;
}

TEST(LinkProbeTest, HoldsEverythingOnAThinLink) {
  for (const double rate : {0.0, 8000.0, 15'000.0}) EXPECT_EQ(measure_spare_rate(rate), 0) << "rate=" << rate;
}

TEST(LinkProbeTest, LeavesUnderHalfOfABusyLinkToVoice) {
  for (const double rate : {40'000.0, 100'000.0, 400'000.0}) {
    EXPECT_GT(measure_spare_rate(rate), rate / 4) << "rate=" << rate;
    EXPECT_LT(measure_spare_rate(rate), rate / 2) << "rate=" << rate;
  }
}

}  // namespace
}  // namespace kestrel
