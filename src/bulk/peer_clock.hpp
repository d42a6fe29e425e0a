// Measures the time between this host's boots on a peer's monotonic clock, because the wall clock may be wrong.
#pragma once

#include "bulk/store_context.hpp"

namespace kestrel {

class PeerClock {
 public:
  PeerClock(StoreContext& context, std::string peer)
      : context_(context), peer_(std::move(peer)), record_(context.store.load_peer_clock(peer_)) {}

  // The downtime during the life of `epoch` that the peer has yet to confirm. It does not count until then.
  [[nodiscard]] Duration get_unconfirmed_downtime(const Epoch& epoch) const;
  // Whether this host has rebooted since the last reading.
  [[nodiscard]] bool has_unconfirmed_downtime() const { return record_.downtime != context_.downtime; }
  // By how much the wall clock has overstated that downtime, according to `reading` or else to its own later steps.
  [[nodiscard]] Duration measure_downtime_error(const Epoch& epoch, const PeerClockReading& reading) const;
  // Confirms all downtime.
  void record_reading(const PeerClockReading& reading);

 private:
  [[nodiscard]] PeerClockRecord make_record(const PeerClockReading& reading) const;

  StoreContext& context_;
  std::string peer_;
  PeerClockRecord record_;
};

}  // namespace kestrel
