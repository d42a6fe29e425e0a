// What a node is for. Certificates and configurations name it.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace kestrel {

// The numbers are part of the certificate format.
enum class Role : std::uint8_t { kPost, kPilot, kDrone, kCrew, kGuest };
inline constexpr std::array<std::string_view, 5> kRoleNames = {"post", "pilot", "drone", "crew", "guest"};

constexpr std::string_view get_role_name(Role role) { return kRoleNames[static_cast<std::size_t>(role)]; }

constexpr std::optional<Role> parse_role(std::string_view name) {
  const auto* const entry = std::ranges::find(kRoleNames, name);
  if (entry == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(entry - kRoleNames.begin());
}

}  // namespace kestrel
