// What the engine needs to know about a type of link. Code outside of Link and the relays asks for these properties,
// and not for the type.
#pragma once

#include "base/time.hpp"

namespace kestrel {

inline constexpr Duration kSerialAckInterval = 60ms;

struct LinkTraits {
  // Frames are small, arrive in order and have no endpoints, which allows short headers and compact records.
  bool is_byte_stream = false;
  // Link paces all peers at one rate, so a path needs no congestion control, bandwidth probes or allocation.
  bool has_fixed_rate = false;
  // Lower classes and probes use the link only if no other one can carry them.
  bool is_reserved_for_commands = false;
  // A repeat is a frame of its own with one parity symbol, and not a copy in each later frame.
  bool repeats_with_parity = false;
  // Reports are at most this far apart, and wait for the link's scheduler. 0 if they leave as soon as they are due.
  Duration ack_interval{};

  [[nodiscard]] bool has_paced_acks() const { return ack_interval > 0us; }
};

inline constexpr LinkTraits kDatagramLinkTraits{};
inline constexpr LinkTraits kSerialLinkTraits{.is_byte_stream = true,
                                              .has_fixed_rate = true,
                                              .is_reserved_for_commands = true,
                                              .repeats_with_parity = true,
                                              .ack_interval = kSerialAckInterval};

}  // namespace kestrel
