// Decides whether the queue that remains while a node sends almost no group packets is other traffic's.
//
// A queue of group packets drains while all senders yield. So the mean delay must not fall from one period to the next,
// and the test takes longer while other senders do not yield.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.hpp"

namespace kestrel {

// Up to this many senders see a queue, and yield to it, at about the same time.
inline constexpr double kMaxFewSenderCount = 3;

// Returns how long `sender_count` nodes need to yield, and to show the effect. Each sees a queue at its own next
// packet.
Duration get_yield_duration(double sender_count);

class ForeignQueueDetector {
 public:
  struct Sample {
    TimePoint send_time;
    Duration queue_delay{};
    double sender_count = 1;
    std::uint64_t inbound_bytes = 0;  // The sum of the other senders' group packets on the link.
    double negligible_rate = 0;       // Of one sender, in bytes per second.
  };

  explicit ForeignQueueDetector(TimePoint start_time) : period_{start_time} {}

  // Returns the peak delay of the queue once it is other traffic's.
  std::optional<Duration> add_sample(const Sample& sample, TimePoint now);
  // True if the last period had a queue.
  [[nodiscard]] bool has_queue() const { return has_queue_; }

 private:
  struct Period {
    TimePoint start_time;
    TimePoint first_sample_time{};
    std::uint64_t first_inbound_bytes = 0;
    Duration max_delay{};
    Duration delay_sum{};
    int sample_count = 0;
  };
  struct Result {
    Duration mean_delay{};
    Duration max_delay{};
  };

  Period period_;
  std::deque<Result> results_;  // Of the last periods, the newest first.
  bool has_queue_ = false;
};

}  // namespace kestrel
