// The time in which a delay probe holds back a link's broadcasts and delayed paths, and what may still be sent in it.
//
// If the delay is a queue of this node's, the link's rate is at least what has been arriving. That queue still shrinks
// at well under half of this, which leaves room for speech on a link that carries much else.
#pragma once

#include <algorithm>

#include "base/averages.hpp"
#include "deadline/reference_delay.hpp"

namespace kestrel {

class LinkProbe {
 public:
  void add_arrived_bytes(double byte_count, TimePoint now) { arrived_bytes_.add_value(byte_count, now); }

  void add_sent_frame(std::size_t wire_size, TimePoint now) {
    if (!is_active(now) || spare_rate_ < kMinSpareRate) return;
    ready_time_ = std::max(ready_time_, now - kMaxBurst) + from_seconds(static_cast<double>(wire_size) / spare_rate_);
  }

  void extend_until(TimePoint end_time, TimePoint now) {
    if (!is_active(now)) {
      start_time_ = now;
      spare_rate_ = arrived_bytes_.get_rate(now) / 2 - kMinLinkRate;
      ready_time_ = spare_rate_ >= kMinSpareRate ? kDistantPast : kNever;
    }
    end_time_ = end_time;
  }

  [[nodiscard]] bool is_active(TimePoint now) const { return now < end_time_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }
  // Returns when a broadcast may leave.
  [[nodiscard]] TimePoint get_ready_time() const { return std::min(ready_time_, end_time_); }
  // The same for unicast voice, whose frames are samples of the probe.
  [[nodiscard]] TimePoint get_voice_ready_time() const {
    return spare_rate_ >= kMinVoiceSpareRate ? get_ready_time() : end_time_;
  }

 private:
  // Less carries no stream of speech.
  static constexpr double kMinSpareRate = kMinLinkRate / 2;
  // The link then delivers 50 kB/s, at which a full frame of held voice takes no longer than a probe's margin of 30 ms.
  static constexpr double kMinVoiceSpareRate = 50'000.0 / 2 - kMinLinkRate;
  static constexpr Duration kMaxBurst = 20ms;

  DecayingSum arrived_bytes_{150ms};
  double spare_rate_ = 0;  // In bytes per second, pings included.
  TimePoint start_time_ = kDistantPast;
  TimePoint end_time_ = kDistantPast;
  TimePoint ready_time_ = kDistantPast;
};

}  // namespace kestrel
