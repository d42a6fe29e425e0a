// Decides when a store that has failed is opened for writing again.
//
// Each attempt ends the sessions of the read-only store. On a slow link a session can need minutes to synchronize, so
// on a full disk an attempt waits for free space or for idle sessions.
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "bulk/volume.hpp"

namespace kestrel {

class OpenSchedule {
 public:
  explicit OpenSchedule(const Volume& volume) : volume_(volume) {}

  [[nodiscard]] TimePoint get_next_timeout() const { return check_time_; }

  // Returns whether an attempt is due. If not, get_next_timeout is after `now`.
  bool check_timeout(TimePoint now) {
    if (now < check_time_) return false;
    if (now >= std::min(idle_timeout_, max_timeout_) || volume_.get_available_bytes() >= min_available_bytes_) {
      return true;
    }
    check_time_ = now + kCheckInterval;
    return false;
  }

  void record_attempt(TimePoint now) {
    // If another program takes freed space at once, a small amount does not justify further attempts.
    if (now < std::min(idle_timeout_, max_timeout_)) min_freed_bytes_ = std::min(2 * min_freed_bytes_, kMaxFreedBytes);
    check_time_ = now + kCheckInterval;
  }

  void record_full_disk(TimePoint now) {
    // check_time_ does not advance while the store is writable.
    if (now - check_time_ >= kIdleTimeout) min_freed_bytes_ = kMinFreedBytes;
    min_available_bytes_ = volume_.get_available_bytes() + min_freed_bytes_;
    max_timeout_ = now + kMaxReadOnlyTime;
    record_activity(now);
  }

  void record_other_error() { max_timeout_ = kDistantPast; }
  void record_activity(TimePoint now) { idle_timeout_ = now + kIdleTimeout; }

 private:
  static constexpr Duration kCheckInterval = 1s;
  // The free space shows neither a quota nor what truncating the log would free, so these timeouts also cause attempts.
  static constexpr Duration kIdleTimeout = 10s;
  static constexpr Duration kMaxReadOnlyTime = 5min;
  static constexpr std::uint64_t kMinFreedBytes = std::uint64_t{256} << 10;
  static constexpr std::uint64_t kMaxFreedBytes = std::uint64_t{64} << 20;

  const Volume& volume_;
  TimePoint check_time_{};
  TimePoint idle_timeout_ = kDistantPast;
  TimePoint max_timeout_ = kDistantPast;
  std::uint64_t min_freed_bytes_ = kMinFreedBytes;
  std::uint64_t min_available_bytes_ = 0;
};

}  // namespace kestrel
