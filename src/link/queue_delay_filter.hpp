// The median queue delay of a link's recent frames in one direction.
//
// One delayed frame is jitter, and one delayed peer among many has a bottleneck of its own. Neither moves the median.
#pragma once

#include <algorithm>
#include <array>

#include "base/time.hpp"

namespace kestrel {

class QueueDelayFilter {
 public:
  // Returns false if the sample follows the last one too closely to count. It takes two samples to show a queue, unless
  // `is_corroborated` says that there is other evidence of one.
  bool add_sample(Duration queue_delay, bool is_corroborated, TimePoint now) {
    if (now - get_sample(0).time < kWindow / kCapacity) return false;
    newest_index_ = (newest_index_ + 1) % kCapacity;
    samples_[newest_index_] = {now, queue_delay};
    std::array<Duration, kCapacity> delays{};
    const std::size_t min_count = is_corroborated ? 1 : 2;
    std::size_t count = 0;
    for (; count < kCapacity && now - get_sample(count).time < (count < min_count ? kLifetime : kWindow); ++count) {
      delays[count] = get_sample(count).queue_delay;
    }
    auto* const median = delays.begin() + (count - 1) / 2;
    std::nth_element(delays.begin(), median, delays.begin() + count);
    median_ = count < min_count ? 0us : *median;
    return true;
  }

  [[nodiscard]] Duration get_median(TimePoint now) const {
    return now - get_sample(0).time < kLifetime ? median_ : 0us;
  }

 private:
  struct Sample {
    TimePoint time = kDistantPast;
    Duration queue_delay{};
  };

  static constexpr std::size_t kCapacity = 16;
  static constexpr Duration kWindow = 48ms;
  static constexpr Duration kLifetime = 400ms;  // Spans the interval of deferred acknowledgements.

  // `age_index` is 0 for the newest sample.
  [[nodiscard]] const Sample& get_sample(std::size_t age_index) const {
    return samples_[(newest_index_ + kCapacity - age_index) % kCapacity];
  }

  std::array<Sample, kCapacity> samples_;
  std::size_t newest_index_ = 0;
  Duration median_{};
};

}  // namespace kestrel
