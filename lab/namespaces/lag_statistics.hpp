// How late one thread of the emulator runs.
#pragma once

#include "lab/statistics.hpp"

namespace kestrel::lab::namespaces {

// A delay of the emulator above this can decide whether a packet meets its deadline.
inline constexpr Duration kStallThreshold = 5ms;

struct LagStatistics {
  Histogram packet_lags;
  Duration max_lag{};
  std::size_t stall_count = 0;
  Duration stall_time{};
  Duration stall_end_time = Duration::min();

  // Work that was due during a stall belongs to that stall.
  void record_lag(Duration due_time, Duration now) {
    max_lag = std::max(max_lag, now - due_time);
    if (now - due_time <= kStallThreshold) return;
    stall_count += due_time > stall_end_time ? 1 : 0;
    stall_time += now - std::max(due_time, stall_end_time);
    stall_end_time = now;
  }

  void record_packet(Duration due_time, Duration now) {
    packet_lags.add_sample(now - due_time);
    record_lag(due_time, now);
  }

  // One stall delays every thread, so the stalls are those of the thread that had the most.
  void merge_statistics(const LagStatistics& other) {
    packet_lags.merge_histogram(other.packet_lags);
    max_lag = std::max(max_lag, other.max_lag);
    stall_count = std::max(stall_count, other.stall_count);
    stall_time = std::max(stall_time, other.stall_time);
  }
};

}  // namespace kestrel::lab::namespaces
