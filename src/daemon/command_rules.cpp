#include "daemon/command_rules.hpp"

#include "traffic/classifier.hpp"
#include "traffic/mavlink.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMaxHeartbeatPacketSize = 512;  // Spares video and bulk packets the parse.

}  // namespace

void CommandRules::set_configured_rules(std::vector<Rule> rules) {
  configured_rules_ = std::move(rules);
  compile_filter();
}

void CommandRules::observe_packet(ByteView packet, TimePoint now) {
  if (packet.size() > kMaxHeartbeatPacketSize) return;
  const std::optional<PacketInfo> info = parse_ip_packet(packet);
  if (!info || info->key.protocol != kProtocolUdp || info->is_fragment || !has_mavlink_heartbeat(info->payload)) {
    return;
  }
  const PortRange source{info->key.source_port, info->key.source_port};
  // A configured rule may keep a learned flow out of the filter.
  if (filter_.accepts_packet(packet) || std::ranges::count(source_ports_, source) > 0) return;
  if (source_ports_.size() == kMaxLearnedFlowCount) {
    if (now - replacement_time_ < kReplacementInterval) return;
    replacement_time_ = now;
    source_ports_.erase(source_ports_.begin());
    destination_ports_.erase(destination_ports_.begin());
  }
  source_ports_.push_back(source);
  destination_ports_.push_back({info->key.destination_port, info->key.destination_port});
  compile_filter();
}

std::optional<CommandFilter> CommandRules::take_changed_filter() {
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  return filter_;
}

void CommandRules::compile_filter() {
  std::vector<Rule> rules = configured_rules_;
  std::ranges::move(list_built_in_command_rules(), std::back_inserter(rules));
  if (!source_ports_.empty()) {
    // Either port may be the fixed one, with the other different for each vehicle.
    rules.push_back({.traffic_class = TrafficClass::kCommand, .protocol = kProtocolUdp, .source_ports = source_ports_});
    rules.push_back(
        {.traffic_class = TrafficClass::kCommand, .protocol = kProtocolUdp, .destination_ports = destination_ports_});
  }
  filter_ = CommandFilter(rules);
  has_changed_ = true;
}

}  // namespace kestrel
