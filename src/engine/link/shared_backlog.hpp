// The queue that the large frames for several peers make together, if one link is their common bottleneck.
//
// Each path's model counts only its own frames, and learns of the others a round trip later.
#pragma once

#include <algorithm>
#include <utility>

#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace kestrel {

class SharedBacklog {
 public:
  // `bandwidth` is that of the frame's path, in bytes per second.
  void add_frame(PeerId peer, std::size_t wire_size, double bandwidth, TimePoint now) {
    if (wire_size < kMinFrameSize) return;
    if (std::exchange(peer_, peer) != peer) other_send_time_ = send_time_;
    send_time_ = now;
    drain_time_ =
        std::clamp(drain_time_, now, now + kMaxBacklog) + from_seconds(static_cast<double>(wire_size) / bandwidth);
  }

  // Returns when `peer` may add a frame, which is at once unless another peer has recently sent one.
  [[nodiscard]] TimePoint get_ready_time(PeerId peer, TimePoint now) const {
    const TimePoint other_send_time = peer == peer_ ? other_send_time_ : send_time_;
    return now - other_send_time < kPeerMemory ? drain_time_ - kMaxQueueDelay : kDistantPast;
  }

 private:
  // Speech and acknowledgements are smaller, and their paths may never have measured a bandwidth.
  static constexpr std::size_t kMinFrameSize = 320;
  static constexpr Duration kMaxQueueDelay = 3ms;
  static constexpr Duration kMaxBacklog = 100ms;
  static constexpr Duration kPeerMemory = 1s;

  TimePoint drain_time_ = kDistantPast;
  TimePoint send_time_ = kDistantPast;
  PeerId peer_{};
  TimePoint other_send_time_ = kDistantPast;  // To another peer than that one.
};

}  // namespace kestrel
