// Measures the time between this host's boots with a peer's clocks, because the wall clock may be wrong.
#pragma once

#include "bulk/store_context.hpp"

namespace kestrel {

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
  // By how much the header has overstated the unconfirmed downtime of `epoch`, according to `reading` and to the wall
  // clock as it is now.
  [[nodiscard]] Duration measure_downtime_error(const Epoch& epoch, const PeerClockReading& reading) const;
  // Confirms all downtime.
  void record_reading(const PeerClockReading& reading);

 private:
  // The downtime during the life of `epoch` that the header has counted, and that the peer has yet to confirm.
  [[nodiscard]] Duration get_counted_downtime(const Epoch& epoch) const;
  [[nodiscard]] bool is_from_later_boot(const Epoch& epoch) const {
    return epoch.outbound.start_downtime > record_.downtime;
  }
  // Returns the unconfirmed downtime of `epoch` according to the wall clocks, which now have `offsets`.
  [[nodiscard]] Duration read_wall_clocks(const Epoch& epoch, const WallOffsets& offsets) const;
  [[nodiscard]] PeerClockRecord make_record(const PeerClockReading& reading) const;

  StoreContext& context_;
  std::string peer_;
  PeerClockRecord record_;
};

}  // namespace kestrel
