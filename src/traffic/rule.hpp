// A classification rule.
#pragma once

#include <optional>

#include "base/address.hpp"
#include "base/identifiers.hpp"

namespace kestrel {

inline constexpr int kMaxPriority = 3;

struct PortRange {
  std::uint16_t first = 0;
  std::uint16_t last = 0;

  bool operator==(const PortRange&) const = default;
};

// A packet matches if it matches every field that is set. An empty list is not set.
struct Rule {
  TrafficClass traffic_class = TrafficClass::kDefault;  // Never kBulk.
  std::optional<std::uint8_t> protocol;                 // IP protocol number.
  std::vector<PortRange> destination_ports;
  std::vector<PortRange> source_ports;
  std::vector<IpPrefix> sources;
  std::vector<IpPrefix> destinations;
  std::optional<std::uint8_t> dscp;
  // From -3 to 3. When capacity is short, video and group voice of lower priority are shed first.
  int priority = 0;
  // Video only. Empty, or as many ports as destination_ports has: each carries the fallback of the one at its index.
  std::vector<PortRange> fallback_ports;

  bool operator==(const Rule&) const = default;
};

}  // namespace kestrel
