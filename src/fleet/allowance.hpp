// A limit on the bytes of a metered link.
#pragma once

#include <string>

#include "base/identifiers.hpp"

namespace kestrel {

struct Allowance {
  std::string link_name;
  std::uint64_t bytes = 0;                              // Sent and received.
  TrafficClass lowest_class = TrafficClass::kPosition;  // That still uses the link once the allowance is spent.

  bool operator==(const Allowance&) const = default;
};

}  // namespace kestrel
