// The DSCP of the datagrams that carry each class. See journal/kernel-queues.md.
#pragma once

#include "base/identifiers.hpp"

namespace kestrel {

// Linux before 6.8 takes a Wi-Fi priority from the top three bits, so EF would be video there. 48 to 55 are voice in
// every version, and CS4 is video. 51 is a code point for local use.
inline constexpr std::array<std::uint8_t, kClassCount> kOuterDscps = {48, 51, 32, 32, 0, 0};

}  // namespace kestrel
