// The state of a local link, from the paths of all peers on it.
#pragma once

#include "engine/status.hpp"

namespace kestrel {

// kUnused: no peer has answered on it. kSilent: every peer that did has stopped. kDown: its interface or device is.
enum class LinkHealth : std::uint8_t { kAlive, kUnused, kSilent, kDown };
inline constexpr std::array<std::string_view, 4> kLinkHealthNames = {"alive", "unused", "silent", "down"};

// In the order of engine.links.
std::vector<LinkHealth> list_link_healths(const EngineStatus& engine);

}  // namespace kestrel
