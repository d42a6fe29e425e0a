#include "bulk/peer_clock.hpp"

namespace kestrel {
namespace {

// The wall clock stands if it is within the error of two readings plus the drift of two clocks.
constexpr Duration kMaxReadingError = 1s;
constexpr int kDriftDivisor = 10'000;
constexpr Duration kRecordInterval = 1h;
// Keeps sums of a faulty peer's times from overflowing.
constexpr Duration kMaxPeerTime = 100 * 365 * 24h;

}  // namespace

Duration PeerClock::get_unconfirmed_downtime(const Epoch& epoch) const {
  const Duration downtime = std::max(context_.downtime - std::max(epoch.outbound.start_downtime, record_.downtime), {});
  // Without a reading, only a step of the wall clock can correct it, which is worth a wait only if no message is left.
  return record_.boot_hash != 0 || downtime >= context_.settings.lifetime ? downtime : Duration{};
}

Duration PeerClock::measure_downtime_error(const Epoch& epoch, const PeerClockReading& reading) const {
  if (epoch.outbound.start_downtime >= context_.downtime) return {};
  const Duration step_error =
      context_.boot_downtime_error > kMaxReadingError ? context_.boot_downtime_error : Duration{};
  if (reading.boot_hash != record_.boot_hash) return step_error;
  const PeerClockRecord record = make_record(reading);
  const Duration elapsed = record.peer_time - record_.peer_time;
  const Duration downtime = elapsed - (record.uptime - record_.uptime);
  const Duration tolerance = 2 * kMaxReadingError + std::max(elapsed, {}) / kDriftDivisor;
  // The peer's clock has stopped for a time.
  if (downtime < -tolerance) return step_error;
  const Duration error = get_unconfirmed_downtime(epoch) - std::max(downtime, {});
  // For an epoch of a later boot than the last reading, `downtime` is only an upper bound.
  const bool is_understated = error < -tolerance && epoch.outbound.start_downtime <= record_.downtime;
  return error > tolerance || is_understated ? error : Duration{};
}

void PeerClock::record_reading(const PeerClockReading& reading) {
  const PeerClockRecord record = make_record(reading);
  const Duration age = record.uptime - record_.uptime;
  if (record.boot_hash == record_.boot_hash && !has_unconfirmed_downtime() && age < kRecordInterval &&
      std::chrono::abs(record.peer_time - record_.peer_time - age) < kMaxReadingError) {
    return;
  }
  record_ = record;
  if (!context_.is_read_only) context_.store.save_peer_clock(peer_, record_);
}

PeerClockRecord PeerClock::make_record(const PeerClockReading& reading) const {
  return {reading.boot_hash, std::clamp(reading.peer_time.time_since_epoch(), -kMaxPeerTime, kMaxPeerTime),
          context_.get_uptime() - (context_.now - reading.local_time), context_.downtime};
}

}  // namespace kestrel
