// Decides whether commands share one link's queue with the load of other peers.
//
// The senders of that load cannot tell: to each of them, the others' queue looks like the jitter of a link of its own.
// See journal/bugs/shared-jitter-delays-commands.md.
#pragma once

#include "base/averages.hpp"

namespace kestrel {

class CommandDelayDetector {
 public:
  // Call for each frame from a peer whose commands depend on the link. `is_delayed` says that its path is late while
  // the load of other peers is.
  void add_sample(bool is_delayed, TimePoint now) {
    command_time_ = now;
    if (!is_delayed) return;
    delayed_samples_.add_value(1, now);
    if (delayed_samples_.get_sum(now) > kMinSampleCount) detection_time_ = now;
  }

  [[nodiscard]] bool is_queue_shared(TimePoint now) const {
    return now - detection_time_ < kDetectionLifetime && now - command_time_ < kCommandLifetime;
  }

 private:
  static constexpr double kMinSampleCount = 2;
  // The evidence ends once the senders yield, and finding it again can cost a few commands.
  static constexpr Duration kDetectionLifetime = 300s;
  static constexpr Duration kCommandLifetime = 10s;

  DecayingSum delayed_samples_{2s};
  TimePoint detection_time_ = kDistantPast;
  TimePoint command_time_ = kDistantPast;
};

}  // namespace kestrel
