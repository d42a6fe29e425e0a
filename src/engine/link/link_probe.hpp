// What a node sends on a link during a delay probe, and how long the link can have been busy with its frames.
//
// Both rest on the lowest rate that the link is taken to have. A measured rate is no bound, because a fall of the rate
// is what starts a queue.
#pragma once

#include "deadline/reference_delay.hpp"

namespace kestrel {

// A path that a probe holds sends at most one ping or acknowledgement in this time.
inline constexpr Duration kProbeFrameInterval = 36ms;

class LinkProbe {
 public:
  // In bytes per second.
  void set_min_rate(double rate) { min_rate_ = rate; }
  void add_sent_frame(std::size_t wire_size, TimePoint now);
  // Call in addition for a broadcast, which a radio can send at a lower rate.
  void add_broadcast(TimePoint now);
  // Call for what other nodes have sent, if this node's frames may wait behind it.
  void add_busy_time(Duration busy_time) { busy_time_ += busy_time; }
  // Call for the newest frame of each acknowledgement.
  void add_sample(TimePoint send_time, bool is_delayed, TimePoint now);
  void extend_until(TimePoint end_time, TimePoint now);

  // Returns the longest time that the link needs for a frame.
  [[nodiscard]] Duration get_transmission_time(std::size_t wire_size) const {
    return from_seconds(static_cast<double>(wire_size) / min_rate_);
  }
  // Returns the sum of that time for all frames so far.
  [[nodiscard]] Duration get_busy_time() const { return busy_time_; }

  [[nodiscard]] bool is_active(TimePoint now) const { return now < end_time_; }
  // True shortly after a probe has drained the queue. The delay was Kestrel's, and another probe would only cost
  // packets.
  [[nodiscard]] bool is_suspended(TimePoint now) const { return now < suspension_end_; }
  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }
  // Returns when a broadcast or voice may leave.
  [[nodiscard]] TimePoint get_voice_ready_time() const;
  // Returns when the frame of a path may leave that is due at `due_time`.
  [[nodiscard]] TimePoint get_ready_time(TimePoint due_time) const;

 private:
  double min_rate_ = kMinLinkRate;
  Duration busy_time_{};
  TimePoint end_time_ = kDistantPast;
  TimePoint ready_time_ = kDistantPast;
  TimePoint undelayed_start_ = kDistantPast;  // No frame that the probe has sent since then was delayed.
  TimePoint suspension_end_ = kDistantPast;
};

}  // namespace kestrel
