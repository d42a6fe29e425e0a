// The sender's side of a delay probe: a time without data, in which a queue of its own would shrink.
#pragma once

#include <cstdint>

#include "deadline/verified_delay.hpp"

namespace kestrel {

// A path that a probe holds sends one ping or acknowledgement in this time.
inline constexpr Duration kProbeFrameInterval = 36ms;

class DelayProbe {
 public:
  // Call for each acknowledgement of a new frame, which was sent at `send_time`.
  void handle_ack(bool is_requested, TimePoint send_time, Duration jitter, double loss, TimePoint now) {
    const bool has_ended = end_time_ <= now;
    if (!is_requested) {
      end_time_ = std::min(end_time_, now);
      state_ = State::kIdle;
    } else if (state_ == State::kIdle) {
      state_ = State::kTesting;
      end_time_ = now + get_min_probe_span(jitter) +
                  (loss < kMinLoss ? kSpareFrameCount : 2 * kSpareFrameCount) * kProbeFrameInterval;
    } else if (state_ == State::kDraining || send_time >= end_time_ - kProbeFrameInterval) {
      // The peer has seen the probe and still doubts the delay, so there is probably a queue to drain.
      state_ = State::kDraining;
      end_time_ = now + kConfirmationTime;
    }
    if (has_ended && end_time_ > now) ++id_;
  }

  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }
  [[nodiscard]] std::uint8_t get_id() const { return id_; }

 private:
  enum class State : std::uint8_t { kIdle, kTesting, kDraining };

  // For the wait before the first frame and the last. A lossy path gets twice as many.
  static constexpr int kSpareFrameCount = 2;
  static constexpr double kMinLoss = 0.05;

  State state_ = State::kIdle;
  std::uint8_t id_ = 0;
  TimePoint end_time_ = kDistantPast;
};

}  // namespace kestrel
