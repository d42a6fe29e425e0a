// Remembers the rate of a path's bottleneck, so that the load can stay below it while commands cannot afford a queue.
//
// The rate controllers find that rate by exceeding it for a round trip or two. This limit approaches it so slowly that
// the queue is reported while it is still short. See journal/command-slack.md.
#pragma once

#include <cstdint>
#include <deque>

#include "base/time.hpp"

namespace kestrel {

class BottleneckLimiter {
 public:
  // From the acknowledgement of one frame.
  struct Sample {
    TimePoint peer_receive_time;
    std::uint64_t cumulative_bytes = 0;  // With this frame. Lost frames count too.
    Duration own_queue_delay{};          // 0 if other senders may have caused the queue.
    Duration jitter{};
    double capacity = 0;  // As packet trains measure it, or 0.
  };

  void add_sample(const Sample& sample, TimePoint now);
  // Returns bytes per second, or infinity if no bottleneck is known.
  [[nodiscard]] double get_limit(TimePoint now) const;

 private:
  void follow_capacity(double capacity, TimePoint now);

  std::deque<Sample> backlog_;  // Consecutive samples that met a queue.
  double average_capacity_ = 0;
  TimePoint sample_time_ = kDistantPast;

  // As last measured, with the average capacity at that time.
  double rate_ = 0;
  double capacity_ = 0;
  TimePoint rate_time_ = kDistantPast;
};

}  // namespace kestrel
