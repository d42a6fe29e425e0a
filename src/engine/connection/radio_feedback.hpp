// Passes the measurements of a serial radio between a connection's paths and their link.
#pragma once

#include <span>

#include "engine/connection/connection_state.hpp"

namespace kestrel {

// Updates the `reference` of an inbound path. Requires link.is_direct_radio().
void measure_radio_delay(Link& link, const RadioArrival& frame, ReferenceDelay& reference);

// Call after `path` has taken a sample from an acknowledgement. `records` are those of the same frame.
void handle_radio_ack(PeerPath& path, PeerId peer, std::span<const Record> records, TimePoint now);

}  // namespace kestrel
