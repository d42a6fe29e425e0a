#include "engine/connection/delay_probe.hpp"

#include <algorithm>

namespace kestrel {

void DelayProbe::handle_ack(bool is_requested, TimePoint send_time, Duration jitter, double loss, TimePoint now) {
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
}

std::uint32_t DelayProbe::advance_busy_time(Duration link_time, Duration path_time, bool may_share_queue) {
  const Duration link_share = link_time - std::exchange(link_time_, link_time);
  const Duration path_share = path_time - std::exchange(path_time_, path_time);
  busy_time_ += std::max(0us, may_share_queue ? link_share : path_share);
  return static_cast<std::uint32_t>(busy_time_ / 1ms);
}

}  // namespace kestrel
