#include "fleet/role_filter.hpp"

#include "crypto/keys.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {

RoleFilter::RoleFilter(const Roster* roster, const EngineSettings& settings) {
  const RosterNode* node = roster ? roster->find_node(derive_public_key(settings.private_key)) : nullptr;
  if (node == nullptr || node->command_ports.empty()) return;
  ports_ = node->command_ports;
  for (const PeerSettings& peer : settings.peers) {
    const RosterNode* member = roster->find_node(peer.public_key);
    for (const IpPrefix& prefix : peer.allowed_ips) {
      prefix_lengths_.insert(prefix.length);
      is_pilot_by_prefix_.try_emplace(prefix, true).first->second &= member && member->is_pilot;
    }
  }
}

// A later fragment has no ports and passes, but the host cannot reassemble it without the first.
std::optional<IpAddress> RoleFilter::check_packet(ByteView packet) const {
  if (ports_.empty()) return std::nullopt;
  const std::optional<PacketInfo> info = parse_ip_packet(packet);
  if (!info) return IpAddress();
  const FlowKey& key = info->key;
  const auto has_port = [&](const PortRange& range) {
    return key.destination_port >= range.first && key.destination_port <= range.last;
  };
  if (std::ranges::none_of(ports_, has_port)) return std::nullopt;
  if (key.destination.is_multicast()) return key.source;  // Any member of a group can forge a source in it.
  for (const std::uint8_t length : prefix_lengths_) {
    if (length > key.source.get_bytes().size() * 8) continue;
    const auto entry = is_pilot_by_prefix_.find({IpPrefix{key.source, length}.get_network_address(), length});
    if (entry != is_pilot_by_prefix_.end()) return entry->second ? std::nullopt : std::optional(key.source);
  }
  return key.source;
}

}  // namespace kestrel
