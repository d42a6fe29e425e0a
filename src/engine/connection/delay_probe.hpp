// The sender's side of a delay probe: a time without data, in which a queue of its own would shrink.
#pragma once

#include <cstdint>
#include <utility>

#include "deadline/verified_delay.hpp"
#include "engine/link/link_probe.hpp"

namespace kestrel {

class DelayProbe {
 public:
  // Call for each acknowledgement of a new frame, which was sent at `send_time`.
  void handle_ack(bool is_requested, TimePoint send_time, Duration jitter, double loss, TimePoint now);

  // True if the peer still doubts the delay after a first probe.
  [[nodiscard]] bool is_draining() const { return state_ == State::kDraining; }
  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }

  // Call for each frame that states its busy time. `link_time` is that of all frames of the link, and `path_time` that
  // of the path's own.
  std::uint32_t advance_busy_time(Duration link_time, Duration path_time, bool may_share_queue);

 private:
  enum class State : std::uint8_t { kIdle, kTesting, kDraining };

  // For the wait before the first frame and the last. A lossy path gets twice as many.
  static constexpr int kSpareFrameCount = 2;
  static constexpr double kMinLoss = 0.05;

  State state_ = State::kIdle;
  Duration busy_time_{};
  Duration link_time_{};
  Duration path_time_{};
  TimePoint end_time_ = kDistantPast;
};

}  // namespace kestrel
