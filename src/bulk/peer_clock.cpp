#include "bulk/peer_clock.hpp"

namespace kestrel {
namespace {

// A measurement stands if another is within the error of two readings plus the drift of two clocks.
constexpr Duration kMaxReadingError = 1s;
constexpr int kDriftDivisor = 10'000;
constexpr Duration kRecordInterval = 1h;
// Keeps sums of a faulty peer's times from overflowing.
constexpr Duration kMaxPeerTime = 100 * 365 * 24h;
// Below that of any wall clock.
constexpr Duration kUnknownOffset = -kMaxPeerTime;

Duration get_tolerance(Duration elapsed) { return 2 * kMaxReadingError + std::max(elapsed, {}) / kDriftDivisor; }

bool has_peer_offset(const PeerClockRecord& record) {
  return record.wall_offsets && record.wall_offsets->peer != kUnknownOffset;
}

}  // namespace

Duration PeerClock::get_counted_downtime(const Epoch& epoch) const {
  return std::max(context_.downtime - std::max(epoch.outbound.start_downtime, record_.downtime), {});
}

Duration PeerClock::get_deferred_downtime(const Epoch& epoch) const {
  const Duration downtime = get_counted_downtime(epoch);
  // Without a reading, only a step of the wall clock can correct it, which is worth a wait only if no message is left.
  return record_.boot_hash != 0 || downtime >= context_.settings.lifetime ? downtime : Duration{};
}

bool PeerClock::needs_wall_time() const {
  return context_.has_clock_lagged ||
         (has_unconfirmed_downtime() && context_.wall_time > get_unstepped_wall_time() + kMaxReadingError);
}

std::optional<Duration> PeerClock::find_wall_offset(const Epoch& epoch) const {
  const Duration downtime = get_counted_downtime(epoch);
  if (downtime == Duration{} || epoch.usage.stored.count + epoch.usage.delivered.count == 0) return std::nullopt;
  if (epoch.outbound.wall_offset || !context_.initial_wall_offset) return epoch.outbound.wall_offset;
  return *context_.initial_wall_offset + context_.downtime - downtime;
}

Duration PeerClock::measure_downtime_error(const Epoch& epoch, const PeerClockReading& reading) const {
  const Duration counted_downtime = get_counted_downtime(epoch);
  if (counted_downtime == Duration{}) return {};
  PeerClockRecord record = make_record(reading);
  // A forward step since the start counts only as far as the peer's wall clock confirms it.
  WallOffsets& offsets = record.wall_offsets.value();
  const Duration start_offset = get_unstepped_wall_time() - context_.get_uptime();
  offsets.local = std::min(offsets.local, std::max(start_offset, offsets.peer));
  const std::optional<Duration> epoch_offset = epoch.outbound.wall_offset;
  Duration downtime = epoch_offset ? offsets.local - *epoch_offset : counted_downtime;
  // A step to before the stop is no correction.
  if (downtime < -kMaxReadingError || std::chrono::abs(downtime - counted_downtime) <= kMaxReadingError) {
    downtime = counted_downtime;
  }

  const bool is_later_boot = epoch.outbound.start_downtime > record_.downtime;
  if (const auto total_downtime = measure_downtime(record, is_later_boot ? std::nullopt : epoch_offset)) {
    // Of several downtimes the peer measures only the sum. What the wall clock has missed counts toward this epoch's.
    Duration earlier_downtime = std::max(epoch.outbound.start_downtime - record_.downtime, {});
    if (is_later_boot && epoch_offset && record_.wall_offsets) {
      earlier_downtime = std::max(*epoch_offset - record_.wall_offsets->local, {});
    }
    const Duration measured_downtime = std::clamp(downtime, *total_downtime - earlier_downtime, *total_downtime);
    if (std::chrono::abs(measured_downtime - downtime) >
        get_tolerance(record.uptime - record_.uptime + *total_downtime)) {
      downtime = measured_downtime;
    }
  }
  return counted_downtime - std::max(downtime, {});
}

std::optional<Duration> PeerClock::measure_downtime(const PeerClockRecord& record,
                                                    std::optional<Duration> local_offset) const {
  const Duration elapsed = record.peer_time - record_.peer_time;
  Duration downtime = elapsed - (record.uptime - record_.uptime);
  // The peer has rebooted, or its monotonic clock has stopped for a time.
  if (record.boot_hash != record_.boot_hash || downtime < -get_tolerance(elapsed)) {
    if (!context_.has_clock_lagged || !has_peer_offset(record) || !has_peer_offset(record_)) return std::nullopt;
    // A host without a real-time clock falls behind, so the later wall clock counts at either end.
    downtime = std::max(record.wall_offsets->local, record.wall_offsets->peer) -
               std::max(local_offset.value_or(record_.wall_offsets->local), record_.wall_offsets->peer);
    if (downtime < -get_tolerance({})) return std::nullopt;
  }
  return std::max(downtime, {});
}

void PeerClock::record_reading(const PeerClockReading& reading) {
  const PeerClockRecord record = make_record(reading);
  const Duration age = record.uptime - record_.uptime;
  const WallOffsets offsets = record.wall_offsets.value_or(WallOffsets{});
  const WallOffsets recorded_offsets = record_.wall_offsets.value_or(WallOffsets{});
  if (record.boot_hash == record_.boot_hash && !has_unconfirmed_downtime() && age < kRecordInterval &&
      std::chrono::abs(record.peer_time - record_.peer_time - age) < kMaxReadingError &&
      std::chrono::abs(offsets.local - recorded_offsets.local) < get_tolerance({}) &&
      std::chrono::abs(offsets.peer - recorded_offsets.peer) < get_tolerance({})) {
    return;
  }
  record_ = record;
  if (!context_.is_read_only) context_.store.save_peer_clock(peer_, record_);
}

PeerClockRecord PeerClock::make_record(const PeerClockReading& reading) const {
  const Duration peer_time = std::clamp(reading.peer_time.time_since_epoch(), -kMaxPeerTime, kMaxPeerTime);
  const Duration uptime = context_.get_uptime() - (context_.now - reading.local_time);
  const Duration boot_wall_time = reading.boot_wall_time.value_or(Duration{});
  const Duration peer_offset = boot_wall_time == Duration{} ? kUnknownOffset : boot_wall_time + peer_time - uptime;
  return {reading.boot_hash, peer_time, uptime, context_.downtime,
          WallOffsets{context_.wall_time - context_.get_uptime(), peer_offset}};
}

}  // namespace kestrel
