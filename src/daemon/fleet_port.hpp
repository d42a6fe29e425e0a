// The fleet's part of the data plane: messages by peer name, and the roles of delivered packets. For that thread only.
#pragma once

#include <unordered_map>

#include "config/config.hpp"
#include "engine/engine.hpp"
#include "fleet/role_filter.hpp"

namespace kestrel {

class FleetPort {
 public:
  // Call it after each change of the engine's settings.
  void update_config(const Config& config, const Engine& engine) {
    filter_ = RoleFilter(config.roster.current.get(), config.engine);
    peer_names_.clear();
    for (const PeerSettings& peer : config.engine.peers) {
      if (const auto id = engine.find_peer(peer.name)) peer_names_.emplace(*id, peer.name);
    }
  }

  [[nodiscard]] const std::string& get_peer_name(PeerId peer) const { return peer_names_.at(peer); }

  // Counts the packet if it is refused.
  bool admit_packet(ByteView packet) {
    const std::optional<IpAddress> source = filter_.check_packet(packet);
    if (source) refused_packets_ = {refused_packets_.count + 1, *source};
    return !source;
  }

  [[nodiscard]] const RefusedPackets& get_refused_packets() const { return refused_packets_; }

 private:
  RoleFilter filter_;
  std::unordered_map<PeerId, std::string> peer_names_;
  RefusedPackets refused_packets_;
};

}  // namespace kestrel
