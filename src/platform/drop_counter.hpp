// Counts dropped packets, and those that may have been delivered late, on any thread.
#pragma once

#include <atomic>

#include "base/host_drops.hpp"
#include "base/identifiers.hpp"

namespace kestrel {

class DropCounter {
 public:
  void add_drops(HostDrop reason, std::uint64_t count = 1) {
    counts_[to_index(reason)].fetch_add(count, std::memory_order_relaxed);
  }

  [[nodiscard]] std::uint64_t get_count(HostDrop reason) const { return counts_[to_index(reason)]; }

  [[nodiscard]] HostDropCounts get_counts() const {
    HostDropCounts counts;
    for (std::size_t index = 0; index < counts.size(); ++index) counts[index] = counts_[index];
    return counts;
  }

  // For packets whose write ended after their deadline.
  void add_late_writes(std::uint64_t count) {
    if (count > 0) late_write_count_.fetch_add(count, std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint64_t get_late_write_count() const { return late_write_count_; }

 private:
  std::array<std::atomic<std::uint64_t>, kHostDropNames.size()> counts_{};
  std::atomic<std::uint64_t> late_write_count_ = 0;
};

}  // namespace kestrel
