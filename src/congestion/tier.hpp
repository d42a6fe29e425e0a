// The three kinds of traffic that rate control tells apart.
#pragma once

#include "base/identifiers.hpp"

namespace kestrel {

enum class Tier : std::uint8_t { kUrgent, kVideo, kElastic };
inline constexpr std::size_t kTierCount = 3;

constexpr Tier get_tier(TrafficClass traffic_class) {
  if (traffic_class < TrafficClass::kVideo) return Tier::kUrgent;
  return traffic_class == TrafficClass::kVideo ? Tier::kVideo : Tier::kElastic;
}

// The size on the wire of a typical frame of video or elastic traffic.
inline constexpr double kLargeFrameBytes = 1300;

}  // namespace kestrel
