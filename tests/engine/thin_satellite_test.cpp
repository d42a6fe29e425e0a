// Positions that nearly fill or exceed a thin link with a long delay.
#include <fmt/core.h>

#include "network_assertions.hpp"

namespace kestrel {
namespace {

constexpr Duration kDuration = 20s;

// Returns the bytes per second of payload that arrive. The buffer holds any queue that the sender makes.
double measure_goodput(double rate_kbit, std::size_t payload_size, double payload_rate) {
  TestMedium medium = make_satellite();
  medium.rate_kbit = rate_kbit;
  medium.buffer_duration = 10s;
  EngineNetwork network(2, {medium});
  network.start_engines(8s);
  const auto size = static_cast<double>(payload_size);
  network.run_traffic({{0, 1, TrafficClass::kPosition}}, payload_size, from_seconds(size / payload_rate), kDuration);
  network.run_for(5s);
  expect_delivery(network, 0);
  return static_cast<double>(network.checker.get_delivered_count()) * size / to_seconds(kDuration);
}

TEST(ThinSatelliteTest, PositionsThatFitArrive) {
  for (const double rate_kbit : {96, 128}) {
    const double payload_rate = 0.5 * 125 * rate_kbit;
    EXPECT_GE(measure_goodput(rate_kbit, 52, payload_rate), 0.75 * payload_rate) << "rate_kbit=" << rate_kbit;
  }
}

// With their headers, these positions nearly fill the link.
TEST(ThinSatelliteTest, PositionsThatNearlyFillTheLinkArrive) {
  for (const double rate_kbit : {48, 56, 64, 72, 80}) {
    const double payload_rate = 0.5 * 125 * rate_kbit;
    EXPECT_GE(measure_goodput(rate_kbit, 52, payload_rate), 0.75 * payload_rate) << "rate_kbit=" << rate_kbit;
  }
}

TEST(ThinSatelliteTest, PositionsThatExceedTheLinkUseMuchOfIt) {
  for (const double rate_kbit : {64, 128, 200}) {
    for (const std::size_t payload_size : {52, 300}) {
      EXPECT_GE(measure_goodput(rate_kbit, payload_size, 1.3 * 125 * rate_kbit), 0.4 * 125 * rate_kbit)
          << fmt::format("rate_kbit={} payload_size={}", rate_kbit, payload_size);
    }
  }
}

}  // namespace
}  // namespace kestrel
