// A lower bound on the time at which each packet entered the TUN queue. See journal/ingress-time.md.
#pragma once

#include <optional>

#include "platform/clock.hpp"

namespace kestrel {

// One wall-clock timestamp for each packet that was offered to the TUN queue, dropped packets included, oldest first.
// A timestamp is queued before its packet, and this queue is longer than the TUN queue. It therefore never holds fewer
// entries than the TUN queue, and its oldest entry is no later than the arrival of the oldest packet.
class TimestampQueue {
 public:
  virtual ~TimestampQueue() = default;
  [[nodiscard]] virtual std::optional<Duration> get_oldest_timestamp() const = 0;
  virtual void remove_oldest_timestamp() = 0;
};

class IngressClock {
 public:
  // Covers the part of the application's send call that precedes the timestamp.
  static constexpr Duration kSendCallAllowance = 500us;
  // The longest interval between a timestamp and the arrival of its packet in the TUN queue.
  static constexpr Duration kMaxEnqueueDelay = 1ms;

  // The TUN queue must be empty at the time of `sample`.
  IngressClock(TimestampQueue& timestamps, const ClockSample& sample);

  // Precedes each series of reads.
  void begin_batch(const ClockSample& sample);

  // If false, the TUN queue is empty and need not be read.
  [[nodiscard]] bool may_have_packets() const {
    return has_lost_timestamps_ || timestamps_.get_oldest_timestamp().has_value();
  }

  // The TUN queue may hold packets without a timestamp. Until it is empty, the ingress time does not advance.
  void handle_lost_timestamps() { has_lost_timestamps_ = true; }

  // Called once after each successful read. `now` was read after it.
  TimePoint take_ingress_time(TimePoint now);

  // Called when the TUN queue was found empty. Discards the timestamps of dropped packets. Returns when the queue must
  // be read again to discard the rest, or kNever.
  TimePoint handle_empty_queue();
  // Replaces handle_empty_queue if each timestamp is stored with its packet, so that none is left over.
  void handle_empty_timestamps();

 private:
  TimestampQueue& timestamps_;
  ClockSample batch_sample_;
  WallClockRange wall_clock_;  // Covers every sample since `timestamps_` was last empty.
  TimePoint lower_bound_;      // No unread packet entered the TUN queue earlier.
  bool has_lost_timestamps_ = false;
};

}  // namespace kestrel
