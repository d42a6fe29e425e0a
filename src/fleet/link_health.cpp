#include "fleet/link_health.hpp"

#include <set>

namespace kestrel {

std::vector<LinkHealth> list_link_healths(const EngineStatus& engine) {
  std::set<std::string_view> live_links;
  std::set<std::string_view> measured_links;
  for (const PeerStatus& peer : engine.peers) {
    for (const PathStatus& path : peer.paths) {
      if (!path.answer_age) continue;
      measured_links.insert(path.link_name);
      if (path.state != PathState::kDead) live_links.insert(path.link_name);
    }
  }
  std::vector<LinkHealth> states;
  states.reserve(engine.links.size());
  for (const LinkStatus& link : engine.links) {
    const LinkHealth idle_state = measured_links.contains(link.name) ? LinkHealth::kSilent : LinkHealth::kUnused;
    const LinkHealth up_state = live_links.contains(link.name) ? LinkHealth::kAlive : idle_state;
    states.push_back(link.is_up ? up_state : LinkHealth::kDown);
  }
  return states;
}

}  // namespace kestrel
