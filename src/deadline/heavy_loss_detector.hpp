// Decides at the receiver whether an inbound path loses so many frames that repeats cannot make up for it.
#pragma once

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "base/time.hpp"

namespace kestrel {

class HeavyLossDetector {
 public:
  void add_frame(std::uint64_t packet_number, TimePoint now) {
    std::shift_right(steps_.begin(), steps_.end(), 1);
    // A frame that was overtaken fills a gap, and counts as a step of 0.
    steps_[0] = static_cast<std::uint8_t>(std::min(packet_number - std::min(packet_number, largest_), kMaxStep));
    largest_ = std::max(largest_, packet_number);
    if (start_time_ == kNever && sum_steps(steps_.size()) >= kMinMeanStep * steps_.size()) start_time_ = now;
    if (start_time_ != kNever && sum_steps(kRecoveryFrameCount) <= kMaxRecoverySpan) {
      start_time_ = kNever;
      steps_.fill(1);
    }
    is_lossy_ = start_time_ <= now - kMinDuration;
  }

  [[nodiscard]] bool is_lossy() const { return is_lossy_; }

 private:
  // An outage or a fade is one long step, which must not dominate the mean.
  static constexpr std::uint64_t kMaxStep = 12;
  // About 80% loss. At 60%, repeats still meet P1, and this mean is six standard deviations away.
  static constexpr std::size_t kMinMeanStep = 5;
  // At 30% loss, two of three attempts see this many frames within the span. At 90% loss, one of 5,000 does.
  static constexpr std::size_t kRecoveryFrameCount = 5;
  static constexpr std::size_t kMaxRecoverySpan = 7;
  // A sender whose own load overflows a queue lowers its rate within this time.
  static constexpr Duration kMinDuration = 1s;

  [[nodiscard]] std::size_t sum_steps(std::size_t count) const {
    return std::accumulate(steps_.begin(), steps_.begin() + count, std::size_t{0});
  }

  std::array<std::uint8_t, 24> steps_{};  // Of the packet number at each recent frame, with the newest first.
  std::uint64_t largest_ = 0;
  TimePoint start_time_ = kNever;
  bool is_lossy_ = false;
};

}  // namespace kestrel
