// Measures the time between this host's boots with a peer's clocks, because the wall clock may be wrong.
#pragma once

#include "bulk/store_context.hpp"

namespace kestrel {

// What a reading shows of an epoch's unconfirmed downtime.
struct DowntimeMeasurement {
  Duration error{};       // By how much the header has overstated it.
  DowntimeBounds bounds;  // Of all the epoch's downtime, after that correction.
};

class PeerClock {
 public:
  PeerClock(StoreContext& context, std::string peer)
      : context_(context), peer_(std::move(peer)), record_(context.store.load_peer_clock(peer_)) {}

  // The downtime during the life of `epoch` that does not count until the peer confirms it.
  [[nodiscard]] Duration get_deferred_downtime(const Epoch& epoch) const;
  // Whether this host has rebooted since the last reading.
  [[nodiscard]] bool has_unconfirmed_downtime() const { return record_.downtime != context_.downtime; }
  // Whether a reading must include the peer's wall clock.
  [[nodiscard]] bool needs_wall_time() const { return context_.has_clock_lagged; }
  // Returns OutboundProgress::wall_offset for an epoch that has just been loaded.
  [[nodiscard]] std::optional<Duration> find_wall_offset(const Epoch& epoch) const;
  // Includes the downtime that no reading has measured.
  [[nodiscard]] DowntimeBounds get_bounds(const Epoch& epoch) const;
  // Whether the remaining lifetime of a message of `epoch` may be off by more than the error of a measurement.
  [[nodiscard]] bool is_lifetime_unverified(const Epoch& epoch) const;
  // Whether a message of `epoch` that expires now, with this `expiry_time`, may have lifetime left.
  [[nodiscard]] bool is_expiry_unverified(const Epoch& epoch, Duration expiry_time) const;
  // Uses `reading`, and the wall clock as it is now.
  [[nodiscard]] DowntimeMeasurement measure_downtime(const Epoch& epoch, const PeerClockReading& reading) const;
  // Before `epoch` passes to another peer, whose readings must not correct the downtime that this one has confirmed.
  void release_epoch(Epoch& epoch) const;
  // Confirms all downtime.
  void record_reading(const PeerClockReading& reading);

 private:
  // The downtime during the life of `epoch` that the header has counted, and that the peer has yet to confirm.
  [[nodiscard]] Duration get_counted_downtime(const Epoch& epoch) const;
  [[nodiscard]] bool is_from_later_boot(const Epoch& epoch) const {
    return epoch.outbound.start_downtime > record_.downtime;
  }
  // The bounds of `epoch` if no reading measures its downtime before the header's `downtime`.
  [[nodiscard]] static DowntimeBounds get_bounds_until(const Epoch& epoch, Duration downtime);
  // Returns the unconfirmed downtime of `epoch` according to the wall clocks, which now have `offsets`.
  [[nodiscard]] Duration read_wall_clocks(const Epoch& epoch, const WallOffsets& offsets) const;
  [[nodiscard]] PeerClockRecord make_record(const PeerClockReading& reading) const;

  StoreContext& context_;
  std::string peer_;
  PeerClockRecord record_;
};

}  // namespace kestrel
