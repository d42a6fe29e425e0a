// Identifiers and traffic classes that every layer shares.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace kestrel {

// Assigned by the engine. An identifier survives a reload and is never reused within a process.
enum class PeerId : std::uint32_t {};
enum class LinkId : std::uint32_t {};
// The first bytes of a public key, which name a node to other nodes.
enum class NodeTag : std::uint32_t {};

template <typename Enum>
constexpr std::size_t to_index(Enum value) {
  return static_cast<std::size_t>(value);
}

// In order of priority.
enum class TrafficClass : std::uint8_t { kCommand, kVoice, kPosition, kVideo, kDefault, kBulk };
inline constexpr std::size_t kClassCount = 6;
inline constexpr std::size_t kRealTimeClassCount = 4;
inline constexpr std::array<std::string_view, kClassCount> kClassNames = {"command", "voice",   "position",
                                                                          "video",   "default", "bulk"};

constexpr bool is_real_time(TrafficClass traffic_class) { return to_index(traffic_class) < kRealTimeClassCount; }

enum class Policy : std::uint8_t { kBest, kDuplicate, kStripe, kFec };
inline constexpr std::array<std::string_view, 4> kPolicyNames = {"best", "duplicate", "stripe", "fec"};

}  // namespace kestrel
