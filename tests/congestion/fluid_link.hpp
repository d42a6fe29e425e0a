// One first-in, first-out bottleneck with a constant delay and uniform jitter, which acknowledges every frame.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "base/random.hpp"
#include "congestion/congestion_controller.hpp"

namespace kestrel {

inline constexpr std::size_t kFrameSize = 1300;
inline constexpr Duration kTimeStep = 100us;

// The parameters are the rate in Mbit/s, the round trip in ms and the jitter in ms.
class FluidLinkTest : public testing::TestWithParam<std::tuple<int, int, int>> {
 protected:
  void enqueue_frame(SendForecast forecast = {}) {
    const Duration wait = get_queue_delay();
    busy_time_ = now_ + wait + get_frame_time();
    const Duration noise = scale_duration(jitter_, random_.draw_uniform());
    const Duration queue_delay = std::max(0us, wait + noise - jitter_);
    sent_bytes_ += kFrameSize;
    in_flight_.push_back({.frame = {now_, sent_bytes_, busy_time_ - now_ + noise, jitter_},
                          .forecast = forecast,
                          .queue_delay = queue_delay,
                          .reference_excess = queue_delay,
                          .round_trip = round_trip_ + jitter_});
  }

  // Advances the time by one step, and passes each acknowledgement that arrives to `handle_sample`.
  void advance_time(const auto& handle_sample) {
    now_ += kTimeStep;
    for (; !in_flight_.empty(); in_flight_.pop_front()) {
      const CongestionSample& sample = in_flight_.front();
      if (sample.frame.send_time + sample.frame.excess_delay + round_trip_ > now_) return;
      handle_sample(sample);
    }
  }

  [[nodiscard]] Duration get_queue_delay() const { return std::max(busy_time_, now_) - now_; }
  [[nodiscard]] Duration get_frame_time() const { return from_seconds(kFrameSize / rate_); }

  double rate_ = 125e3 * std::get<0>(GetParam());
  Duration round_trip_ = 1ms * std::get<1>(GetParam());
  Duration jitter_ = 1ms * std::get<2>(GetParam());
  TimePoint now_{1h};
  TimePoint busy_time_;
  std::uint64_t sent_bytes_ = 0;

 private:
  SeededRandom random_{1};
  std::deque<CongestionSample> in_flight_;
};

inline auto list_fluid_links() {
  return testing::Combine(testing::Values(2, 10, 50), testing::Values(10, 60, 200), testing::Values(0, 3, 10));
}

}  // namespace kestrel
