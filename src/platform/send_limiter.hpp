// Keeps only a few milliseconds of the lower classes in an interface's queue, where a command may not be able to
// overtake them. The rest waits here, in order. See journal/kernel-queues.md.
#pragma once

#include <deque>

#include "base/time.hpp"
#include "platform/send_batcher.hpp"

namespace kestrel {

class SendLimiter {
 public:
  // Sizes are the kernel's memory charge, which is about 2,300 bytes for a full datagram.
  static constexpr std::size_t kMinQueueLimit = 8192;
  static constexpr Duration kTargetQueueDelay = 5ms;
  static constexpr Duration kPollInterval = 1ms;
  // A queue that does not shrink for this long is waiting for a neighbor's address, and is in no command's way. It is
  // then ignored until the kernel has given up on that neighbor.
  static constexpr Duration kStallTimeout = 100ms;
  static constexpr Duration kSuspensionDuration = 3s;
  static constexpr Duration kMaxHoldTime = 200ms;
  static constexpr std::size_t kMaxHeldSize = 4 << 20;

  struct Callbacks {
    std::function<void(const DatagramBatch& batch, ByteView datagrams)> send_datagrams;  // Some or all of `batch`.
    std::function<void(std::size_t count)> drop_datagrams;
    std::function<std::size_t()> read_queued_size;  // Of the batches that were sent and have not left the host.
  };

  explicit SendLimiter(Callbacks callbacks) : callbacks_(std::move(callbacks)) {}

  void add_batch(const DatagramBatch& batch);
  // Must be called at get_next_timeout, and may be called sooner.
  void release_batches(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return held_.empty() ? kNever : poll_time_ + kPollInterval; }

 private:
  struct HeldBatch {
    DatagramBatch batch;
    TimePoint expiry_time = kNever;
    std::size_t sent_size = 0;
  };

  // Returns how many bytes may be sent, by the estimate of the queue.
  [[nodiscard]] std::size_t get_free_size() const;
  void measure_drain(TimePoint now);

  Callbacks callbacks_;
  std::deque<HeldBatch> held_;
  std::size_t held_size_ = 0;
  std::size_t queued_size_ = 0;  // The last reading, plus what was sent since.
  double drained_size_ = 0;      // In about the last kTargetQueueDelay during which batches were held.
  TimePoint poll_time_;          // Of the last release_batches.
  TimePoint progress_time_;
  TimePoint suspension_end_time_ = kDistantPast;
  bool was_holding_ = false;
};

}  // namespace kestrel
