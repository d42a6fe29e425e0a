// The rate that starved elastic traffic keeps on one path, whatever single delay samples say.
//
// Jitter that the path has not measured makes the elastic rate fall without limit. A rate that is a fixed share of the
// capacity cannot fill the path, so it yields only to the mean queue delay. Rates are in bytes per second. See
// journal/assured-rate.md.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/averages.hpp"

namespace kestrel {

class AssuredRate {
 public:
  struct Sample {
    Duration interval{};  // Since the previous sample.
    Duration queue_delay{};
    Duration jitter{};
    double available_rate = 0;      // This sender's part of the capacity, or 0 if it needs no assured rate.
    double granted_rate = 0;        // By a lease, if the sender needs all of it.
    double required_rate = 0;       // Keeps stored messages from expiring, so it yields to no delay.
    bool may_miss_senders = false;  // Senders that no report counts may have assured rates on the same medium.
  };

  void add_sample(const Sample& sample) {
    const double seconds = to_seconds(sample.interval);
    update_average(mean_queue_seconds_, to_seconds(sample.queue_delay), std::min(kMaxWeight, seconds / kTimeConstant));
    // The error of the jitter looks like a queue, and grows with the jitter.
    const double limit = sample.may_miss_senders ? kStrictQueueSeconds + kStrictJitterShare * to_seconds(sample.jitter)
                                                 : kQueueSeconds + kJitterShare * to_seconds(sample.jitter);
    confidence_ = mean_queue_seconds_ > limit
                      ? confidence_ * std::exp(-seconds / kFallSeconds * mean_queue_seconds_ / limit)
                      : std::min(1.0, confidence_ + seconds / kRiseSeconds);
    rate_ = confidence_ * std::max(kShare * sample.available_rate, sample.granted_rate);
    required_rate_ = sample.required_rate;
  }

  [[nodiscard]] double get_rate() const { return std::max(rate_, required_rate_); }
  // True if a lasting delay has taken nearly all of the rate.
  [[nodiscard]] bool is_withdrawn() const { return confidence_ < kMaxWithdrawnConfidence; }
  // Returns a rate that the path evidently exceeds, since the assured rate and `real_time_rate` make no lasting queue.
  [[nodiscard]] double get_min_bandwidth(double real_time_rate) const {
    return rate_ > 0 ? confidence_ * kHeadroom * (rate_ + real_time_rate) : 0;
  }

 private:
  static constexpr double kShare = 0.2;
  static constexpr double kHeadroom = 1.25;
  static constexpr double kTimeConstant = 0.3;
  static constexpr double kMaxWeight = 0.2;
  static constexpr double kQueueSeconds = 0.005;
  static constexpr double kJitterShare = 0.5;
  static constexpr double kStrictQueueSeconds = 0.0015;
  static constexpr double kStrictJitterShare = 0.3;
  static constexpr double kFallSeconds = 0.7;
  static constexpr double kRiseSeconds = 2;
  static constexpr double kMaxWithdrawnConfidence = 0.2;

  double mean_queue_seconds_ = 0;
  double confidence_ = 0;  // From 0 to 1, that the path has room.
  double rate_ = 0;
  double required_rate_ = 0;
};

}  // namespace kestrel
