// Longest-prefix match from an overlay address to the peers that serve it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <set>

#include "base/address.hpp"
#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace kestrel {

class RouteTable {
 public:
  using RouteKey = std::tuple<std::array<std::uint8_t, 16>, std::uint8_t, bool>;

  struct Selection {
    std::size_t active_index = 0;
    TimePoint confirmation_time = kDistantPast;  // Of the last packet for which no other peer was better.
    bool skips_failover_delay = false;           // Until the next confirmation, for a peer with a fast path.
  };

  struct Route {
    std::vector<PeerId> peers;  // In the order of the configuration.
    std::array<Selection, kClassCount> selections;
    std::uint8_t prefix_length = 0;
    bool is_drone_address = false;  // It has no standby, because commands for one drone must not steer another.
  };

  void add_route(const IpPrefix& prefix, PeerId peer, bool is_drone = false) {
    lengths_[prefix.address.is_ipv6 ? 1 : 0].insert(prefix.length);
    Route& route = routes_[make_key(prefix)];
    route.peers.push_back(peer);
    route.prefix_length = prefix.length;
    route.is_drone_address |= is_drone && prefix.length == 8 * prefix.address.get_bytes().size();
    recent_route_ = nullptr;
  }
  [[nodiscard]] bool has_route(const IpPrefix& prefix) const { return routes_.contains(make_key(prefix)); }
  // Returns another peer that has `prefix`, if that is a drone's address.
  [[nodiscard]] std::optional<PeerId> find_conflicting_peer(const IpPrefix& prefix, PeerId peer) const {
    const Route& route = routes_.at(make_key(prefix));
    const auto other = std::ranges::find_if(route.peers, [&](PeerId id) { return id != peer; });
    return route.is_drone_address && other != route.peers.end() ? std::optional(*other) : std::nullopt;
  }

  // The peer in use for one class of a prefix that several serve.
  struct ActivePeer {
    RouteKey key;
    TrafficClass traffic_class{};
    PeerId peer{};
    TimePoint confirmation_time;
    bool skips_failover_delay = false;
  };

  [[nodiscard]] std::vector<ActivePeer> list_active_peers() const {
    std::vector<ActivePeer> active_peers;
    for (const auto& [key, route] : routes_) {
      for (std::size_t index = 0; index < kClassCount && route.peers.size() > 1; ++index) {
        const Selection& selection = route.selections[index];
        active_peers.push_back(
            {key, static_cast<TrafficClass>(index), route.peers[selection.active_index], selection.confirmation_time});
      }
    }
    return active_peers;
  }

  // Ignores a peer that no longer serves its prefix.
  void restore_active_peer(const ActivePeer& active) {
    const auto entry = routes_.find(active.key);
    if (entry == routes_.end()) return;
    Route& route = entry->second;
    const auto position = std::ranges::find(route.peers, active.peer);
    if (position == route.peers.end()) return;
    route.selections[to_index(active.traffic_class)] = {static_cast<std::size_t>(position - route.peers.begin()),
                                                        active.confirmation_time, active.skips_failover_delay};
  }

  // Returns null if no prefix contains `address`.
  Route* find_route(const IpAddress& address) {
    if (recent_route_ != nullptr && address == recent_address_) return recent_route_;
    for (const std::uint8_t length : lengths_[address.is_ipv6 ? 1 : 0]) {
      const auto entry = routes_.find(make_key({address, length}));
      if (entry == routes_.end()) continue;
      recent_address_ = address;
      return recent_route_ = &entry->second;
    }
    return nullptr;
  }

 private:
  static RouteKey make_key(const IpPrefix& prefix) {
    return {prefix.get_network_address().bytes, prefix.length, prefix.address.is_ipv6};
  }

  absl::flat_hash_map<RouteKey, Route> routes_;
  std::array<std::set<std::uint8_t, std::greater<>>, 2> lengths_;
  IpAddress recent_address_;
  Route* recent_route_ = nullptr;
};

}  // namespace kestrel
