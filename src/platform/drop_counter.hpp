// Counts dropped packets on any thread.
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

 private:
  std::array<std::atomic<std::uint64_t>, kHostDropNames.size()> counts_{};
};

}  // namespace kestrel
