// A send rate at which a queue of the sender's own would shrink, while a path's delay is above its reference.
//
// If that delay is such a queue, the bottleneck is busy, so the path delivers at most the bottleneck's rate. An earlier
// estimate of the capacity says nothing, because a fall of it is what starts the queue.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "base/time.hpp"

namespace kestrel {

class DrainRateEstimator {
 public:
  // Call for each frame that is acknowledged.
  void add_arrival(std::size_t wire_size) { arrived_bytes_ += static_cast<double>(wire_size); }

  // Call for the newest frame of each acknowledgement. `is_delayed` says that it exceeded the reference delay.
  void add_sample(TimePoint peer_receive_time, bool is_delayed, TimePoint now) {
    if (!is_delayed) {
      start_.reset();
      return;
    }
    if (!start_) start_ = {peer_receive_time, arrived_bytes_};
    const Duration span = peer_receive_time - start_->first;
    if (span < kMinSpan) return;
    const double rate = (arrived_bytes_ - start_->second) / to_seconds(span);
    start_ = {peer_receive_time, arrived_bytes_};
    // The sender's own pause lowers the later samples.
    if (rate >= delivery_rate_ || now - rate_time_ > kRateLifetime) {
      delivery_rate_ = rate;
      rate_time_ = now;
    }
    measurement_time_ = now;
  }

  // In bytes per second. Returns nothing while the delay has not been above the reference for a measurement.
  [[nodiscard]] std::optional<double> get_rate(TimePoint now) const {
    if (!start_ || now - measurement_time_ > kRateLifetime) return std::nullopt;
    return std::max(kMinRate, kDrainShare * delivery_rate_);
  }

 private:
  static constexpr Duration kMinSpan = 100ms;
  static constexpr Duration kRateLifetime = 1s;
  static constexpr double kDrainShare = 0.5;
  static constexpr double kMinRate = 5000;

  double arrived_bytes_ = 0;
  std::optional<std::pair<TimePoint, double>> start_;
  double delivery_rate_ = 0;
  TimePoint rate_time_ = kDistantPast;
  TimePoint measurement_time_ = kDistantPast;
};

}  // namespace kestrel
