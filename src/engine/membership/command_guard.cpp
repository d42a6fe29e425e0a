#include "engine/membership/command_guard.hpp"

#include "engine/node/node.hpp"
#include "traffic/mavlink.hpp"

namespace kestrel {
namespace {

constexpr Duration kPortLifetime = 60s;
constexpr Duration kRefusalLifetime = 10s;

}  // namespace

void CommandGuard::update_settings() {
  const EngineSettings& settings = node_.settings;
  is_restricted_ = settings.trust_store && settings.trust_store->restricts_commands(settings.certificate->member);
  std::erase_if(refusals_, [&](const auto& entry) { return !node_.directory.get_entries().contains(entry.first); });
}

// A flow to a group accepts no RADIO_STATUS, but its socket still accepts commands.
bool CommandGuard::is_telemetry(const PacketInfo& info, const Classification& classification) {
  return classification.accepts_radio_status ||
         (info.key.destination.is_multicast() && info.key.protocol == kProtocolUdp &&
          has_mavlink_heartbeat(info.payload));
}

void CommandGuard::share_autopilot_port(std::uint16_t port) {
  const auto [entry, is_new] = autopilot_port_times_.try_emplace(port, node_.now);
  if (!is_new && node_.now - entry->second < kPortLifetime / 2) return;
  entry->second = node_.now;
  node_.shards.post_to_others({.run = [port, time = node_.now](const ShardComponents& shard) {
    shard.node.get_command_guard().autopilot_port_times_[port] = time;
  }});
}

bool CommandGuard::reaches_command_flow(const PacketInfo& info) const {
  if (node_.classifier.may_reach_command_flow(info)) return true;
  const auto entry = autopilot_port_times_.find(info.key.destination_port);
  return info.key.protocol == kProtocolUdp && entry != autopilot_port_times_.end() &&
         node_.now - entry->second < kPortLifetime;
}

// With an empty or an old disk, this node may have missed the revocation of the very peer that sends the commands.
std::optional<CommandRefusal> CommandGuard::judge_source(const PeerSettings& source) const {
  const EngineSettings& settings = node_.settings;
  if (!settings.trust_store->permits_command(source.get_member(), settings.certificate->member)) {
    return CommandRefusal::kNotPermitted;
  }
  if (policies_.is_confirmed() || !source.role || source.role == Role::kPost) return std::nullopt;
  const bool needs_confirmation = source.is_certified && settings.policy_standing == PolicyStanding::kUnknown;
  return needs_confirmation || !policies_.has_asked_peers() ? std::optional(CommandRefusal::kUnconfirmedPolicy)
                                                            : std::nullopt;
}

// A gateway's wide prefix covers the other nodes too, and its kernel forwards their packets. They must not get its
// role.
bool CommandGuard::is_from_another_node(const PeerSettings& peer, const IpAddress& source) const {
  return std::ranges::any_of(node_.settings.overlay_networks, [&](const IpPrefix& network) {
    if (!network.contains_address(source)) return false;
    bool has_own_prefix = false;
    for (const IpPrefix& prefix : peer.allowed_ips) {
      if (prefix.length <= network.length || !network.contains_address(prefix.address)) continue;
      if (prefix.contains_address(source)) return false;
      has_own_prefix = true;
    }
    return has_own_prefix;
  });
}

bool CommandGuard::admit_command(const Peer* peer, const PacketInfo& info) {
  if (peer == nullptr || is_from_another_node(peer->get_settings(), info.key.source)) return false;
  const std::optional<CommandRefusal> reason = judge_source(peer->get_settings());
  if (!reason) {
    refusals_.erase(peer->get_id());
  } else if (!info.key.destination.is_multicast() || node_.classifier.is_command(info)) {
    // The telemetry of other vehicles shares a group's port with commands, and is no cause for an alert.
    refusals_[peer->get_id()] = {*reason, node_.now};
  }
  return !reason;
}

std::optional<CommandRefusal> CommandGuard::find_refusal(PeerId peer) const {
  const auto entry = refusals_.find(peer);
  if (entry == refusals_.end() || node_.now - entry->second.time >= kRefusalLifetime) return std::nullopt;
  return entry->second.reason;
}

}  // namespace kestrel
