// What a node reports about itself to those who watch it. A node sends it only when it changes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/strings.hpp"
#include "engine/settings.hpp"

namespace kestrel {

// kDead: the device is present, but no peer answers. kUnused: no peer has a path on it.
enum class LinkHealth : std::uint8_t { kAlive, kDead, kDown, kUnused };
inline constexpr std::array<std::string_view, 4> kLinkHealthNames = {"alive", "dead", "down", "unused"};

enum class AllowanceState : std::uint8_t { kWithin, kNear, kSpent };
inline constexpr std::array<std::string_view, 3> kAllowanceStateNames = {"within", "near", "spent"};

// Why a picture is missing. get_stream_advice gives the text and the remedy of each.
enum class StreamCause : std::uint8_t {
  kNone,
  kNoInput,
  kNoLink,
  kCongested,
  kTooSlow,
  kLowerPriority,
  kLateFrames,
  kAllowance,
  kUnfocused,
  kUnreachable,
  kNotArriving,
};
inline constexpr std::array<std::string_view, 11> kStreamCauseNames = {
    "none",        "no_input",  "no_link",   "congested",   "too_slow",    "lower_priority",
    "late_frames", "allowance", "unfocused", "unreachable", "not_arriving"};

struct LinkSummary {
  std::string name;
  LinkType type = LinkType::kUdp;
  LinkHealth health = LinkHealth::kUnused;
  bool has_watcher_path = false;
  bool carries_commands = false;  // Toward the watcher.
  bool is_metered = false;
  AllowanceState allowance_state = AllowanceState::kWithin;
  std::uint64_t used_bytes = 0;       // Of a metered link, in both directions.
  std::uint64_t allowance_bytes = 0;  // 0: none.

  bool operator==(const LinkSummary&) const = default;
};

struct StreamSummary {
  std::string receiver;     // The peer's name.
  std::string destination;  // "address:port"
  StreamCause cause = StreamCause::kNone;
  bool is_stopped = false;  // Nothing arrives. With a cause but without this, some frames do.
  std::uint32_t offered_rate_kbit = 0;
  std::uint32_t usable_rate_kbit = 0;

  bool operator==(const StreamSummary&) const = default;
};

// The peer that a node uses for a prefix that several serve.
struct RouteSummary {
  std::string prefix;
  std::string peer;

  bool operator==(const RouteSummary&) const = default;
};

// Stands for a node's name in the lists of a message.
using NameHash = std::uint32_t;

// FNV-1a.
constexpr NameHash compute_name_hash(std::string_view name) {
  NameHash hash = 2'166'136'261;
  for (const char character : name) hash = (hash ^ static_cast<std::uint8_t>(character)) * 16'777'619;
  return hash;
}

struct NodeSummary {
  std::uint64_t roster_version = 0;
  std::uint64_t priorities_version = 0;
  bool has_failing_commands = false;  // Toward the watcher.
  std::string refused_source;         // An address without the pilot role that sent to a command port just now.
  std::vector<StreamSummary> streams;
  std::vector<LinkSummary> links;
  std::vector<RouteSummary> routes;
  // Only between watchers: the peers that the sender cannot reach, and those of the receiver's list that it can.
  std::vector<NameHash> lost_peers;
  std::vector<NameHash> reachable_peers;

  bool operator==(const NodeSummary&) const = default;
};

}  // namespace kestrel
