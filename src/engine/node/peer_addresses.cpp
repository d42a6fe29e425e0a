// The members of Peer that try each address of a path's DNS name in turn, until one answers.
#include "engine/node/peer.hpp"

namespace kestrel {
namespace {

// Exceeds the round trip of a satellite link, with a few repeats.
constexpr Duration kAddressTimeout = 2s;
// For an address that has just worked, whose silence is more likely an outage of the link.
constexpr Duration kProvenAddressTimeout = 10s;

}  // namespace

std::vector<Endpoint> Peer::list_addresses(const Link& link) const {
  const auto path = std::ranges::find(settings_.paths, link.get_settings().name, &PathSettings::link_name);
  if (path == settings_.paths.end() || path->other_endpoints.empty()) return {};
  std::vector<Endpoint> endpoints = path->other_endpoints;
  endpoints.push_back(*path->endpoint);
  return endpoints;
}

void Peer::keep_addresses(std::vector<ConfiguredPath>& paths) const {
  for (ConfiguredPath& path : paths) {
    const auto current = std::ranges::find(configured_paths_, path.link, &ConfiguredPath::link);
    if (current != configured_paths_.end() && std::ranges::count(list_addresses(*path.link), current->endpoint) > 0) {
      path.endpoint = current->endpoint;
    }
  }
}

TimePoint Peer::review_addresses() {
  TimePoint wakeup_time = kNever;
  if (std::ranges::all_of(settings_.paths, [](const PathSettings& path) { return path.other_endpoints.empty(); })) {
    return wakeup_time;
  }
  for (ConfiguredPath& configured : configured_paths_) {
    const std::vector<Endpoint> endpoints = list_addresses(*configured.link);
    if (endpoints.empty()) continue;
    AddressTrial& trial = address_trials_[configured.link->get_id()];
    const PeerPath* path = find_path(*configured.link);
    if (path != nullptr && path->is_alive()) {
      trial = {.start_time = node_.now, .is_proven = true};
      continue;
    }
    // Probes are rare on a metered link, so the time counts from the first frame to this address.
    const auto attempts = std::ranges::find(attempts_, configured.link, &Attempts::link);
    const TimePoint send_time = std::max(path != nullptr ? path->frame_time : kDistantPast,
                                         attempts != attempts_.end() ? attempts->time : kDistantPast);
    if (trial.timeout == kNever && send_time > trial.start_time) {
      trial.timeout = send_time + (trial.is_proven ? kProvenAddressTimeout : kAddressTimeout);
    }
    if (node_.now < trial.timeout) {
      wakeup_time = std::min(wakeup_time, trial.timeout);
      continue;
    }
    // The first round has prompt handshakes for each address.
    if (trial.switch_count < endpoints.size() && attempts != attempts_.end()) attempts_.erase(attempts);
    trial = {.start_time = node_.now, .switch_count = trial.switch_count + 1};
    wakeup_time = node_.now;
    const auto current = std::ranges::find(endpoints, configured.endpoint);
    configured.endpoint = endpoints[static_cast<std::size_t>(current - endpoints.begin() + 1) % endpoints.size()];
    if (connection_) connection_->get_path_table().set_configured_paths(configured_paths_);
  }
  return wakeup_time;
}

}  // namespace kestrel
