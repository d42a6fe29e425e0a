// Decides which peers may reach this node's command flows. It judges each packet by this node's own rules, never by the
// class that the sender gave it.
#pragma once

#include "engine/membership/policy_service.hpp"

namespace kestrel {

class CommandGuard {
 public:
  CommandGuard(NodeContext& node, const PolicyService& policies) : node_(node), policies_(policies) {}

  void update_settings();
  // For each packet from the host. An autopilot may use any local port, and its telemetry shows which.
  void observe_host_packet(const PacketInfo& info, const Classification& classification) {
    if (is_restricted_ && is_telemetry(info, classification)) share_autopilot_port(info.key.source_port);
  }
  // Whether only some peers may send this packet.
  [[nodiscard]] bool is_guarded(const PacketInfo& info) const { return is_restricted_ && reaches_command_flow(info); }
  // `peer` is null if another shard owns it.
  [[nodiscard]] bool admit_packet(const Peer* peer, const PacketInfo& info) {
    return !is_guarded(info) || admit_command(peer, info);
  }
  // Returns why the peer's commands were refused in the last few seconds.
  [[nodiscard]] std::optional<CommandRefusal> find_refusal(PeerId peer) const;

 private:
  struct Refusal {
    CommandRefusal reason{};
    TimePoint time;
  };

  static bool is_telemetry(const PacketInfo& info, const Classification& classification);
  void share_autopilot_port(std::uint16_t port);
  [[nodiscard]] bool reaches_command_flow(const PacketInfo& info) const;
  [[nodiscard]] std::optional<CommandRefusal> judge_source(const PeerSettings& source) const;
  [[nodiscard]] bool is_from_another_node(const PeerSettings& peer, const IpAddress& source) const;
  bool admit_command(const Peer* peer, const PacketInfo& info);

  NodeContext& node_;
  const PolicyService& policies_;
  bool is_restricted_ = false;
  std::map<std::uint16_t, TimePoint> autopilot_port_times_;
  std::map<PeerId, Refusal> refusals_;
};

}  // namespace kestrel
