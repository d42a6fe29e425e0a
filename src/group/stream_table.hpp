// What a node remembers of each stream that reaches it: which packets it has seen, and over which routes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "group/group_packet.hpp"

namespace kestrel {

// Positions are thinned so that this many origins a second remain.
inline constexpr std::size_t kMaxOriginRate = 128;

// The delay of the quickest route over which a stream's packets have recently arrived.
class QuickestDelay {
 public:
  // The route of a packet counts for `memory`.
  void add_sample(Duration delay, Duration memory, TimePoint now);
  [[nodiscard]] Duration get_value(TimePoint now) const { return now < end_ ? delay_ : Duration::max(); }

 private:
  Duration delay_{};
  TimePoint end_ = kDistantPast;
};

class StreamRecord {
 public:
  // A packet that is too far behind the newest one counts as seen.
  [[nodiscard]] bool has_seen(std::uint64_t sequence) const {
    return sequence < end_ && (end_ - sequence > kWindowSize || seen_[sequence % kWindowSize]);
  }
  void mark_seen(std::uint64_t sequence);
  // Returns true once for each packet that is newer than all that were seen or late.
  bool mark_late(std::uint64_t sequence);

  // By the delays that the routes have confirmed, and by those or the packets' ages if they are higher.
  QuickestDelay confirmed_delay;
  QuickestDelay observed_delay;
  TimePoint receive_time;
  bool is_position = false;
  bool is_remote = false;

 private:
  static constexpr std::size_t kWindowSize = 512;

  std::bitset<kWindowSize> seen_;
  std::uint64_t end_ = 0;
  std::uint64_t late_end_ = 0;
};

class StreamTable {
 public:
  // Returns null if the table is full. The result is valid until the next call.
  StreamRecord* find_record(const StreamHeader& stream, TimePoint now);

  // Each returns the lowest level of the positions to forward, so that their rate does not grow with the fleet.
  // Within the origin's mesh:
  [[nodiscard]] std::uint8_t get_min_local_level() const { return min_local_level_; }
  // Into another mesh:
  [[nodiscard]] std::uint8_t get_min_remote_level() const { return min_remote_level_; }
  // True if the positions are so many that a later one repairs a loss more cheaply than a repeat.
  [[nodiscard]] bool has_many_origins() const { return has_many_origins_; }

 private:
  void review_records(TimePoint now);

  absl::flat_hash_map<std::pair<NodeTag, std::uint64_t>, StreamRecord> records_;
  TimePoint review_time_ = kDistantPast;
  bool has_many_origins_ = false;
  std::uint8_t min_local_level_ = 0;
  std::uint8_t min_remote_level_ = 0;
};

// At the origin: assigns the levels by which forwarders thin the positions of one stream.
class PositionLeveler {
 public:
  // `phase` is random, so that the nodes' periods start at different times.
  explicit PositionLeveler(Duration phase) : phase_(phase) {}

  // `object_key` tells the objects apart whose positions the stream carries.
  std::uint8_t assign_level(std::uint64_t object_key, TimePoint now);

 private:
  Duration phase_;
  absl::flat_hash_map<std::uint64_t, std::int64_t> last_seconds_;
};

}  // namespace kestrel
