// Decides when a store that has failed is opened for writing again, and when its disk is checked.
//
// Each attempt ends the sessions of the read-only store. On a slow link a session can need minutes to synchronize, so
// an attempt waits for free space, for a disk that has recovered, for idle sessions, or for a timeout.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"
#include "bulk/disk_check.hpp"

namespace kestrel {

class OpenSchedule {
 public:
  explicit OpenSchedule(Volume& volume) : volume_(volume) {}

  [[nodiscard]] TimePoint get_next_timeout() const { return check_time_; }

  // Returns whether an attempt is due. If not, get_next_timeout is after `now`.
  bool check_timeout(TimePoint now) {
    if (now < check_time_) return false;
    if (now >= std::min(idle_timeout_, max_timeout_) || volume_.get_available_bytes() >= min_available_bytes_) {
      return true;
    }
    if (has_io_error_ && std::exchange(has_failed_probe_, !can_write_files(volume_)) && !has_failed_probe_) {
      request_attempt();
      return true;
    }
    has_probe_seen_error_ |= has_failed_probe_;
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
    has_io_error_ = false;
    min_available_bytes_ = volume_.get_available_bytes() + min_freed_bytes_;
    max_timeout_ = now + kMaxReadOnlyTime;
    idle_interval_ = kIdleTimeout;
    record_activity(now);
  }

  // The first error may be transient, so the first attempt does not wait.
  void record_other_error(TimePoint now) {
    min_available_bytes_ = UINT64_MAX;
    has_io_error_ = true;
    // The wait is as long as the failure has lasted, however many attempts there have been.
    first_error_time_ = std::min(first_error_time_, now);
    max_timeout_ = now + (std::exchange(has_failed_attempt_, true)
                              ? std::clamp(now - first_error_time_, kCheckInterval, kMaxReadOnlyTime)
                              : Duration{});
    idle_interval_ = kErrorIdleTimeout;
    record_activity(now);
  }

  void record_read_error(TimePoint now) {
    // Intermittent errors can spare a probe and fail the attempt after it.
    has_failed_probe_ |= has_probe_seen_error_;
    if (now - std::exchange(last_read_error_time_, now) > kMaxReadOnlyTime) first_read_error_time_ = kNever;
    first_read_error_time_ = std::min(first_read_error_time_, now);
  }

  // Returns whether read errors have recurred for so long that a sector may be bad. That time then starts again.
  bool take_disk_check() {
    if (last_read_error_time_ < first_read_error_time_ ||
        last_read_error_time_ - first_read_error_time_ < kDiskCheckDelay) {
      return false;
    }
    first_read_error_time_ = kNever;
    return true;
  }

  void request_attempt() {
    check_time_ = {};
    max_timeout_ = kDistantPast;
  }

  // Without a read-only store, a failed attempt ends no session.
  void record_closed_store() { max_timeout_ = kDistantPast; }
  void record_commit() {
    first_error_time_ = kNever;
    has_failed_attempt_ = has_failed_probe_ = has_probe_seen_error_ = false;
  }

  void record_activity(TimePoint now) { idle_timeout_ = now + idle_interval_; }

 private:
  static constexpr Duration kCheckInterval = 1s;
  // The free space shows neither a quota nor what truncating the log would free, so these timeouts also cause attempts.
  static constexpr Duration kIdleTimeout = 10s;
  static constexpr Duration kErrorIdleTimeout = 2s;  // Above the round trip of a satellite link.
  static constexpr Duration kMaxReadOnlyTime = 5min;
  static constexpr Duration kDiskCheckDelay = 30s;
  static constexpr std::uint64_t kMinFreedBytes = std::uint64_t{256} << 10;
  static constexpr std::uint64_t kMaxFreedBytes = std::uint64_t{64} << 20;

  Volume& volume_;
  bool has_io_error_ = false;
  bool has_failed_probe_ = false;
  bool has_probe_seen_error_ = false;  // Since the last commit.
  TimePoint check_time_{};
  Duration idle_interval_ = kIdleTimeout;
  TimePoint first_error_time_ = kNever;  // Since the last commit.
  bool has_failed_attempt_ = false;
  TimePoint first_read_error_time_ = kNever;
  TimePoint last_read_error_time_ = kDistantPast;
  TimePoint idle_timeout_ = kDistantPast;
  TimePoint max_timeout_ = kDistantPast;
  std::uint64_t min_freed_bytes_ = kMinFreedBytes;
  std::uint64_t min_available_bytes_ = 0;
};

}  // namespace kestrel
