// Notices that two running nodes have one key, as after the cloning of a disk.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/time.hpp"

namespace kestrel {

// A node draws a new incarnation at each start and never returns to one, so a return proves that there are two.
class SharedKeyDetector {
 public:
  // For the peer's incarnation in each new connection.
  void record_incarnation(std::uint64_t incarnation, TimePoint now) {
    if (!incarnations_.empty() && incarnations_.back() == incarnation) return;
    if (std::erase(incarnations_, incarnation) > 0) return_time_ = now;
    if (incarnations_.size() == kMaxIncarnationCount) incarnations_.erase(incarnations_.begin());
    incarnations_.push_back(incarnation);
  }
  [[nodiscard]] bool is_key_shared(TimePoint now) const { return now - return_time_ < kEvidenceLifetime; }

 private:
  static constexpr std::size_t kMaxIncarnationCount = 4;
  // Without traffic, the nodes alternate only with their keepalives.
  static constexpr Duration kEvidenceLifetime = 60s;

  std::vector<std::uint64_t> incarnations_;  // The latest is last.
  TimePoint return_time_ = kDistantPast;
};

}  // namespace kestrel
