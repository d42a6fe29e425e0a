// One direction of a path's raw delay plus its jitter, without the queues that the sender causes.
//
// The value falls at once. It rises only by samples that cannot have waited behind the sender's own bytes, and only
// after they have lasted kConfirmationTime. See journal/deadline-rule.md.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <vector>

#include "base/drifting_minimum.hpp"

namespace kestrel {

// Longer than a fade, a keyframe's queue and a stall of a host, and shorter than an autopilot's failsafe.
inline constexpr Duration kConfirmationTime = 320ms;
// A larger datagram cannot raise the reference, because its own transmission can take several milliseconds.
inline constexpr std::size_t kMaxClearFrameSize = 300;
// A sample that exceeds the reference by less is near it.
inline constexpr Duration kMinExcess = 4ms;
// The first intervals may all have met one queue, so more jitter than a cellular link's has to be in every interval.
inline constexpr Duration kMaxEarlyJitter = 30ms;
// Of a UDP link, in bytes per second. On a slower one, the sender's own queue can pass for the link's delay.
inline constexpr double kMinLinkRate = 8000;

inline Duration get_max_transmission_time(std::size_t frame_size) {
  return from_seconds(static_cast<double>(frame_size) / kMinLinkRate);
}

class ReferenceDelay {
 public:
  // `is_backlogged` says that earlier bytes of the sender may still have been queued ahead of the frame.
  void add_sample(Duration raw_delay, bool is_backlogged, TimePoint now, std::size_t frame_size = 0);
  // Call before a sample that may have waited behind unknown frames of the sender, so that it verifies no jitter.
  void ignore_next_rise() { interval_.clear_delay.reset(); }
  // While `is_limited`, at most kMaxEarlyJitter counts as verified, because other nodes' bursts can look like more.
  void limit_verified_jitter(bool is_limited) { max_verified_jitter_ = is_limited ? kMaxEarlyJitter : Duration::max(); }
  [[nodiscard]] bool exceeds_jitter_limit() const { return std::min(jitter_, verified_jitter_) > max_verified_jitter_; }
  // After this call, samples only lower the value. The caller measures the jitter and each rise of the base.
  void set_jitter(Duration jitter);
  // `raw_delay` was the lowest for kConfirmationTime, and certainly includes no queue of the sender's.
  void raise_base(Duration raw_delay, TimePoint now);

  // A radio may be far slower than its configured `rate`, in bytes per second, so only a trickle proves a longer delay.
  void set_radio_rate(double rate) { max_clear_rate_ = std::max(rate / 6, kMinClearRate); }
  [[nodiscard]] double get_max_clear_rate() const { return max_clear_rate_; }

  [[nodiscard]] bool has_value() const { return base_.has_value(); }
  // Requires has_value().
  [[nodiscard]] Duration get_value(TimePoint now) const { return base_.get_value(now) + jitter_; }
  [[nodiscard]] Duration get_base(TimePoint now) const { return base_.get_value(now); }
  // The value without the rises that have not lasted `confirmation_time`.
  [[nodiscard]] Duration get_value(TimePoint now, Duration confirmation_time) const;
  // The same once it has been in every recent interval, and 0 before that.
  [[nodiscard]] Duration get_lasting_jitter() const { return height_count_ == heights_.size() ? jitter_ : 0us; }
  // Returns when a longer delay, rather than more jitter, was last confirmed.
  [[nodiscard]] TimePoint get_step_time() const { return step_time_; }
  [[nodiscard]] Duration get_jitter() const { return jitter_; }
  // Returns the part of the jitter that a varying queue of the sender's could not explain.
  [[nodiscard]] Duration get_verified_jitter() const {
    return std::min({jitter_, verified_jitter_, max_verified_jitter_});
  }
  // True if the newest samples of a rise are clear and do not fall, so that the value will probably follow it.
  [[nodiscard]] bool has_clear_run() const;
  // Returns for how long the samples have been above the value, up to one that has `raw_delay` and arrives `now`.
  [[nodiscard]] Duration get_rise_duration(Duration raw_delay, TimePoint now) const {
    return rise_start_ == kNever ? 0us : now - raw_delay - rise_start_;
  }
  // Returns when the newest backlogged or large sample arrived.
  [[nodiscard]] TimePoint get_backlog_time() const { return backlog_time_; }
  // False while the first samples may all have met one queue.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }

 private:
  // Above the rate of acknowledgements and pings.
  static constexpr double kMinClearRate = 1000;

  // Consecutive samples. A clear one is not backlogged.
  struct Interval {
    void add_sample(Duration raw_delay, bool is_backlogged, std::size_t frame_size, TimePoint now);

    TimePoint start = kNever;
    Duration min = Duration::max();
    Duration max = Duration::min();
    Duration clear_max = Duration::min();
    std::optional<Duration> clear_delay;  // Of the newest sample, if it is clear.
    TimePoint sample_time{};
    Duration max_rise{};  // From a clear sample to the next.
    int sample_count = 0;
    int clear_count = 0;
  };

  // The newest samples of a rise since a backlogged one. A queue of the sender's own shrinks meanwhile.
  struct ClearRun {
    void add_sample(Duration raw_delay, TimePoint send_time, double cumulative_bytes);
    [[nodiscard]] bool is_conclusive(Duration min_duration, Duration jitter, double max_rate) const;

    struct Sample {
      TimePoint send_time;
      Duration raw_delay;
      double cumulative_bytes;
    };
    std::vector<Sample> samples;
    std::int64_t backlog_count = 0;  // Of consecutive backlogged samples.
  };

  void add_jitter_sample(Duration raw_delay, bool is_backlogged, std::size_t frame_size, TimePoint now);
  void follow_rise(Duration raw_delay, bool is_backlogged, bool is_large, TimePoint now);
  void record_rise(Duration previous_value, TimePoint now);
  void finish_interval(TimePoint now);

  // The value before each of the last rises, and their times. Those within kConfirmationTime count as one.
  std::array<std::pair<TimePoint, Duration>, 3> rises_{{{kDistantPast, 0us}, {kDistantPast, 0us}, {kDistantPast, 0us}}};
  DriftingMinimum base_{kTypicalClockDrift};
  Duration jitter_{};
  Duration verified_jitter_{};  // The highest so far. Dense frames that keep their order could not show it again.
  Duration max_verified_jitter_ = Duration::max();
  bool is_measured_externally_ = false;
  Interval interval_;
  TimePoint rise_start_ = kNever;  // When the first sample since one near the value was sent, plus the clock offset.
  TimePoint step_time_ = kDistantPast;
  ClearRun run_;
  double cumulative_bytes_ = 0;
  double max_clear_rate_ = HUGE_VAL;
  // How far the recent intervals reached above the base. A queue comes and goes, and jitter is in all of them.
  std::array<Duration, 8> heights_{};
  std::array<Duration, 8> max_rises_{};  // Of the same intervals.
  std::size_t height_count_ = 0;
  TimePoint backlog_time_ = kDistantPast;  // Of the newest backlogged or large sample.
  TimePoint start_ = kNever;
  int clear_count_ = 0;  // Up to what confirmation needs.
  bool is_confirmed_ = false;
};

}  // namespace kestrel
