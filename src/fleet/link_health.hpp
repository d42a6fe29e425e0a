// The state of a local link, from the paths of all peers on it, and that of its allowance.
#pragma once

#include <chrono>
#include <map>

#include "engine/status.hpp"

namespace kestrel {

// kUnused: no peer has answered on it. kSilent: every peer that did has stopped. kDown: its interface or device is.
enum class LinkHealth : std::uint8_t { kAlive, kUnused, kSilent, kDown };
inline constexpr std::array<std::string_view, 4> kLinkHealthNames = {"alive", "unused", "silent", "down"};

enum class AllowanceState : std::uint8_t { kWithin, kNear, kSpent };
inline constexpr std::array<std::string_view, 3> kAllowanceStateNames = {"within", "near", "spent"};

// Of a metered link, in both directions.
struct LinkUsage {
  std::uint64_t used_bytes = 0;       // In the current billing period.
  std::uint64_t allowance_bytes = 0;  // 0: none.
  std::uint64_t previous_bytes = 0;   // In the period before it. A summary has neither this nor the date.
  std::chrono::sys_days reset_date;

  [[nodiscard]] AllowanceState get_state() const {
    if (allowance_bytes == 0 || used_bytes < allowance_bytes - allowance_bytes / 5) return AllowanceState::kWithin;
    return used_bytes < allowance_bytes ? AllowanceState::kNear : AllowanceState::kSpent;
  }
};

using LinkUsages = std::map<std::string, LinkUsage, std::less<>>;  // By the name of the link.

// In the order of engine.links.
std::vector<LinkHealth> list_link_healths(const EngineStatus& engine);

}  // namespace kestrel
