// Decides whether the frames of different peers wait in one queue, in one direction of one link.
//
// Peers in the link's own subnet share its medium. Other peers share a FIFO queue unless their frames overtake each
// other, as they do on separate links whenever one peer is delayed. See journal/private-paths.md.
#pragma once

#include <optional>

#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace kestrel {

class QueueSharingDetector {
 public:
  struct Frame {
    PeerId peer{};
    TimePoint entry_time = kDistantPast;  // When the frame would have left an empty queue.
    TimePoint exit_time = kDistantPast;
  };

  void add_frame(const Frame& frame, Duration jitter);
  // A peer in the link's own subnet has video or elastic traffic in this direction.
  void mark_on_link_load(TimePoint now) { on_link_time_ = now; }

  [[nodiscard]] bool has_separate_queues(TimePoint now) const;

 private:
  Frame newest_frame_;
  Frame other_frame_;  // The newest frame of a different peer than that of `newest_frame_`.
  TimePoint compared_entry_time_ = kDistantPast;
  TimePoint on_link_time_ = kDistantPast;
  double overtaking_share_ = 0;
};

}  // namespace kestrel
