// The tasks that one shard's engine passes to another during a pass. They cross the threads as one batch.
#pragma once

#include <atomic>

#include "engine/engine.hpp"

namespace kestrel {

class ShardOutbox {
 public:
  // As many as the TUN device's queue holds. Commands have the same number for themselves.
  static constexpr std::size_t kMaxPendingCount = 4096;

  // For the sending thread. Returns false if the task is dropped, because the receiver has too many pending.
  bool add_task(ShardTask task) {
    const std::size_t limit = task.traffic_class == TrafficClass::kCommand ? 2 * kMaxPendingCount : kMaxPendingCount;
    if (task.traffic_class && added_count_ - finished_count_.load(std::memory_order_relaxed) >= limit) return false;
    ++added_count_;
    batch_.push_back(std::move(task));
    return true;
  }
  [[nodiscard]] bool has_batch() const { return !batch_.empty(); }
  std::vector<ShardTask> take_batch() { return std::exchange(batch_, {}); }

  // For the receiving thread.
  void finish_tasks(std::size_t count) { finished_count_.fetch_add(count, std::memory_order_relaxed); }

 private:
  std::vector<ShardTask> batch_;
  std::size_t added_count_ = 0;
  std::atomic<std::size_t> finished_count_ = 0;
};

}  // namespace kestrel
