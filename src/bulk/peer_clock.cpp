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

}  // namespace

Duration PeerClock::get_counted_downtime(const Epoch& epoch) const {
  return std::max(context_.downtime - std::max(epoch.outbound.start_downtime, record_.downtime), {});
}

Duration PeerClock::get_deferred_downtime(const Epoch& epoch) const {
  const Duration downtime = get_counted_downtime(epoch);
  // Without a reading, only a step of the wall clock can correct it, which is worth a wait only if no message is left.
  return record_.boot_hash != 0 || downtime >= context_.settings.lifetime ? downtime : Duration{};
}

std::optional<Duration> PeerClock::find_wall_offset(const Epoch& epoch) const {
  const Duration downtime = get_counted_downtime(epoch);
  if (downtime == Duration{} || epoch.usage.stored.count + epoch.usage.delivered.count == 0) return std::nullopt;
  if (epoch.outbound.wall_offset || !context_.initial_wall_offset) return epoch.outbound.wall_offset;
  return *context_.initial_wall_offset + context_.downtime - downtime;
}

DowntimeBounds PeerClock::get_bounds_until(const Epoch& epoch, Duration downtime) {
  DowntimeBounds bounds = epoch.outbound.downtime_bounds;
  if (downtime > epoch.outbound.start_downtime) {
    // An earlier version has corrected the downtime without recording how.
    const Duration correction = std::max(-epoch.outbound.downtime_error, {});
    bounds += {downtime - epoch.outbound.start_downtime + correction, DowntimeBounds::kUnbounded};
  }
  return bounds;
}

DowntimeBounds PeerClock::get_bounds(const Epoch& epoch) const { return get_bounds_until(epoch, context_.downtime); }

bool PeerClock::is_lifetime_unverified(const Epoch& epoch) const {
  const DowntimeBounds bounds = get_bounds(epoch);
  return std::max(bounds.max_overstatement, bounds.max_understatement) > get_tolerance(context_.settings.lifetime);
}

bool PeerClock::is_expiry_unverified(const Epoch& epoch, Duration expiry_time) const {
  const Duration overstatement = get_bounds(epoch).max_overstatement - epoch.outbound.deferred_downtime;
  return std::min(overstatement, expiry_time + overstatement - context_.get_store_time()) >
         get_tolerance(context_.settings.lifetime);
}

DowntimeMeasurement PeerClock::measure_downtime(const Epoch& epoch, const PeerClockReading& reading) const {
  const Duration counted_downtime = get_counted_downtime(epoch);
  DowntimeBounds bounds = get_bounds_until(epoch, record_.downtime);
  if (counted_downtime == Duration{}) return {.bounds = bounds};
  const PeerClockRecord record = make_record(reading);
  Duration downtime = read_wall_clocks(epoch, record.wall_offsets.value());
  const Duration elapsed = record.peer_time - record_.peer_time;
  const Duration total_downtime = elapsed - (record.uptime - record_.uptime);
  const Duration tolerance = get_tolerance(elapsed);
  Duration min_downtime{};
  Duration max_downtime = DowntimeBounds::kUnbounded;
  // Otherwise the peer has rebooted, or its monotonic clock has stopped for a time.
  if (record.boot_hash == record_.boot_hash && total_downtime >= -tolerance) {
    // For an epoch of a later boot than the last reading, the total is only an upper bound.
    const bool is_understated = downtime < total_downtime - tolerance && !is_from_later_boot(epoch);
    if (is_understated || downtime > total_downtime + tolerance) downtime = total_downtime;
    max_downtime = total_downtime;
    if (!is_from_later_boot(epoch)) min_downtime = total_downtime;
  }
  downtime = std::max(downtime, {});
  bounds += {std::max(downtime - min_downtime, {}), std::max(max_downtime - downtime, {})};
  return {counted_downtime - downtime, bounds};
}

Duration PeerClock::read_wall_clocks(const Epoch& epoch, const WallOffsets& offsets) const {
  const Duration counted_downtime = get_counted_downtime(epoch);
  if (!epoch.outbound.wall_offset) return counted_downtime;
  const Duration start_offset = *epoch.outbound.wall_offset;
  // A step backward is a correction, unless it leads to before the stop.
  const Duration stepped_downtime = offsets.local - start_offset;
  const bool is_set_back = stepped_downtime >= Duration{} && stepped_downtime < counted_downtime - kMaxReadingError;
  const Duration downtime = is_set_back ? stepped_downtime : counted_downtime;
  if (!context_.has_clock_lagged || record_.boot_hash == 0) return downtime;

  // A clock without a battery misses the downtime. Its later setting shows that, less any lag that it had before.
  const Duration peer_offset = record_.wall_offsets ? record_.wall_offsets->peer : kUnknownOffset;
  const Duration missed_downtime = offsets.local - std::max(start_offset, peer_offset);
  return missed_downtime > downtime + get_tolerance({}) ? missed_downtime : downtime;
}

void PeerClock::release_epoch(Epoch& epoch) const {
  epoch.outbound.downtime_bounds = get_bounds_until(epoch, record_.downtime);
  epoch.outbound.start_downtime = std::max(epoch.outbound.start_downtime, record_.downtime);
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
