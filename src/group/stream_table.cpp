#include "group/stream_table.hpp"

#include <algorithm>
#include <bit>

namespace kestrel {
namespace {

// Longer than any deadline, and than the period of the highest level.
constexpr Duration kIdleRecordLifetime = 40s;
constexpr Duration kReviewInterval = 250ms;
constexpr std::size_t kMaxRecordCount = 16'384;
// Its period is below a third of the age that a position may reach in its own division.
constexpr std::uint8_t kMaxLocalLevel = 2;
constexpr std::size_t kMaxObjectCount = 4096;

std::uint8_t compute_min_level(std::size_t origin_count, std::uint8_t max_level) {
  if (origin_count == 0) return 0;
  return std::min(max_level, static_cast<std::uint8_t>(std::bit_width((origin_count - 1) / kMaxOriginRate)));
}

}  // namespace

void StreamRecord::mark_seen(std::uint64_t sequence) {
  if (sequence >= end_ + kWindowSize) {
    seen_.reset();
    end_ = sequence;
  }
  for (; end_ <= sequence; ++end_) seen_.reset(end_ % kWindowSize);
  seen_.set(sequence % kWindowSize);
}

bool StreamRecord::mark_late(std::uint64_t sequence) {
  if (sequence < std::max(end_, late_end_)) return false;
  late_end_ = sequence + 1;
  return true;
}

void QuickestDelay::add_sample(Duration delay, Duration memory, TimePoint now) {
  // A route that is about as quick renews the memory, and one that is much slower waits until it has ended.
  if (delay <= delay_ + delay_ / 4 || now >= end_) {
    delay_ = delay;
    end_ = now + memory;
  }
}

StreamRecord* StreamTable::find_record(const StreamHeader& stream, TimePoint now) {
  if (now >= review_time_) review_records(now);
  const std::pair key(stream.origin, stream.id);
  if (records_.size() >= kMaxRecordCount && !records_.contains(key)) return nullptr;
  StreamRecord& record = records_[key];
  record.receive_time = now;
  record.is_position = stream.traffic_class == TrafficClass::kPosition && stream.kind == StreamKind::kOrdered;
  return &record;
}

void StreamTable::review_records(TimePoint now) {
  review_time_ = now + kReviewInterval;
  absl::erase_if(records_, [&](const auto& entry) { return now - entry.second.receive_time > kIdleRecordLifetime; });
  // A program that opens a socket for each position has a stream for each.
  absl::flat_hash_map<NodeTag, bool> is_local_by_origin;
  for (const auto& [key, record] : records_) {
    if (record.is_position) is_local_by_origin[key.first] |= !record.is_remote;
  }
  const std::size_t count = is_local_by_origin.size();
  const std::size_t local_count =
      std::ranges::count_if(is_local_by_origin, [](const auto& entry) { return entry.second; });
  has_many_origins_ = count > kMaxOriginRate / 2;
  min_local_level_ = compute_min_level(local_count, kMaxLocalLevel);
  // Those of other meshes get half of that rate, since each mesh carries its own ones too.
  min_remote_level_ = count > kMaxOriginRate ? compute_min_level(2 * count, kMaxPositionLevel) : 0;
}

std::uint8_t PositionLeveler::assign_level(std::uint64_t object_key, TimePoint now) {
  if (last_seconds_.size() >= kMaxObjectCount) last_seconds_.clear();
  const std::int64_t second = (now.time_since_epoch() + phase_) / 1s;
  const auto [entry, is_new] = last_seconds_.try_emplace(object_key, second);
  // The highest bit that differs is that of the longest period that has ended.
  const auto changed_bits = static_cast<std::uint64_t>(std::exchange(entry->second, second) ^ second);
  if (is_new) return kMaxPositionLevel;
  return std::min(kMaxPositionLevel, static_cast<std::uint8_t>(std::bit_width(changed_bits >> 1)));
}

}  // namespace kestrel
