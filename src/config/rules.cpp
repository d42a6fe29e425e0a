// [[rule]] and [class.*]
#include <netinet/in.h>

#include <algorithm>

#include "base/strings.hpp"
#include "config/sections.hpp"
#include "config/values.hpp"

namespace kestrel {
namespace {

constexpr std::array<std::string_view, 4> kProtocolNames = {"udp", "tcp", "icmp", "icmpv6"};
constexpr std::array<std::uint8_t, 4> kProtocolNumbers = {IPPROTO_UDP, IPPROTO_TCP, IPPROTO_ICMP, IPPROTO_ICMPV6};
constexpr int kMaxDscp = 63;
constexpr double kMaxParityRatio = 2;

std::optional<std::uint8_t> read_protocol(const TomlValue& value) {
  if (value.is_present() && value.get_node()->is_integer()) return value.get_integer(0, UINT8_MAX);
  const auto index = value.get_choice(kProtocolNames);
  return index ? std::optional(kProtocolNumbers[*index]) : std::nullopt;
}

std::optional<std::uint16_t> parse_port(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  return parse_integer<std::uint16_t>(text, 1, UINT16_MAX);
}

std::optional<PortRange> read_port_range(const TomlValue& value) {
  if (value.get_node()->is_number()) {
    const std::optional<std::uint16_t> port = value.get_integer(1, UINT16_MAX);
    return port ? std::optional(PortRange{*port, *port}) : std::nullopt;
  }
  const auto text = value.get_string();
  if (!text) return std::nullopt;
  const std::size_t dash = text->find('-');
  const auto first = parse_port(std::string_view(*text).substr(0, dash));
  const auto last = dash == std::string::npos ? first : parse_port(std::string_view(*text).substr(dash + 1));
  if (first && last && *first <= *last) return PortRange{*first, *last};
  value.report_error(
      "{:?} is not a port range; write 14550, \"14550-14559\" or [5004, \"6000-6009\"], with ports from 1 to 65535",
      *text);
  return std::nullopt;
}

// The engine treats an empty list as unset, which would match every packet.
TomlValue find_match_list(const TomlTable& table, std::string_view key) {
  TomlValue value = table.find_value(key);
  if (value.is_present() && value.list_items().empty()) {
    value.report_error("is an empty list; add a value or remove the key");
  }
  return value;
}

std::vector<PortRange> read_ports(const TomlTable& table, std::string_view key, std::optional<std::uint8_t> protocol) {
  const TomlValue value = find_match_list(table, key);
  if (value.is_present() && protocol && protocol != IPPROTO_UDP && protocol != IPPROTO_TCP) {
    value.report_error("IP protocol {} has no ports; remove this key, or set protocol = \"udp\" or \"tcp\"", *protocol);
  }
  std::vector<PortRange> ranges;
  for (const TomlValue& item : value.list_items()) {
    if (const auto range = read_port_range(item)) ranges.push_back(*range);
  }
  return ranges;
}

std::size_t count_ports(const std::vector<PortRange>& ranges) {
  std::size_t count = 0;
  for (const PortRange& range : ranges) count += range.last + 1 - range.first;
  return count;
}

void read_fallback_ports(const TomlTable& table, Rule& rule) {
  if (rule.traffic_class != TrafficClass::kVideo || rule.protocol == IPPROTO_TCP) {
    return table.reject_keys({"fallback_ports"}, "applies only to UDP with class = \"video\"");
  }
  rule.fallback_ports = read_ports(table, "fallback_ports", rule.protocol);
  if (rule.fallback_ports.empty()) return;
  const TomlValue value = table.find_value("fallback_ports");
  if (count_ports(rule.fallback_ports) != count_ports(rule.destination_ports)) {
    return value.report_error("has {} ports and `ports` has {}; give each main stream's port one fallback port",
                              count_ports(rule.fallback_ports), count_ports(rule.destination_ports));
  }
  std::vector<PortRange> ranges = rule.destination_ports;
  ranges.insert(ranges.end(), rule.fallback_ports.begin(), rule.fallback_ports.end());
  std::ranges::sort(ranges, {}, &PortRange::first);
  const auto overlap = std::ranges::adjacent_find(
      ranges, [](const PortRange& lower, const PortRange& higher) { return higher.first <= lower.last; });
  if (overlap != ranges.end()) {
    value.report_error("port {} occurs twice in this key and `ports`; give each stream a port of its own",
                       std::next(overlap)->first);
  }
}

Rule read_rule(const TomlValue& value) {
  const TomlTable table(value, {"class", "protocol", "ports", "source_ports", "source", "destination", "dscp",
                                "priority", "fallback_ports"});
  const auto packet_classes = std::span(kClassNames).first(to_index(TrafficClass::kBulk));
  Rule rule;
  if (const auto index = table.require_value("class", "\"command\"").get_choice(packet_classes)) {
    rule.traffic_class = static_cast<TrafficClass>(*index);
  }
  rule.protocol = read_protocol(table.find_value("protocol"));
  rule.destination_ports = read_ports(table, "ports", rule.protocol);
  rule.source_ports = read_ports(table, "source_ports", rule.protocol);
  rule.sources = read_networks(find_match_list(table, "source"));
  rule.destinations = read_networks(find_match_list(table, "destination"));
  rule.dscp = table.find_value("dscp").get_integer(0, kMaxDscp);
  rule.priority = table.find_value("priority").get_integer(-kMaxPriority, kMaxPriority).value_or(0);
  read_fallback_ports(table, rule);
  return rule;
}

std::optional<Duration> read_deadline(const TomlValue& value) {
  const auto milliseconds = value.get_integer(1, kMaxDeadline / 1ms);
  return milliseconds ? std::optional<Duration>(*milliseconds * 1ms) : std::nullopt;
}

void read_class(const TomlValue& value, TrafficClass traffic_class, ClassSettings& settings) {
  const TomlTable table(value, {"policy", "deadline_ms", "max_deadline_ms", "min_parity_ratio", "survive_link_loss"});
  if (const auto index = table.find_value("policy").get_choice(kPolicyNames)) {
    settings.policy = static_cast<Policy>(*index);
  }
  if (settings.policy == Policy::kFec) {
    settings.min_parity_ratio =
        table.find_value("min_parity_ratio").get_number(0, kMaxParityRatio).value_or(settings.min_parity_ratio);
    settings.survives_link_loss =
        table.find_value("survive_link_loss").get_boolean().value_or(settings.survives_link_loss);
  } else {
    table.reject_keys({"min_parity_ratio", "survive_link_loss"}, "applies only with policy = \"fec\"");
  }
  if (!is_real_time(traffic_class)) {
    table.reject_keys({"deadline_ms", "max_deadline_ms"}, "only command, voice, position and video have deadlines");
    return;
  }
  const TomlValue max_deadline = table.find_value("max_deadline_ms");
  settings.deadline = read_deadline(table.find_value("deadline_ms")).value_or(settings.deadline);
  settings.max_deadline = read_deadline(max_deadline).value_or(std::max(settings.max_deadline, settings.deadline));
  if (settings.max_deadline < settings.deadline) {
    max_deadline.report_error("{} is below deadline_ms, which is {}; raise it or lower deadline_ms",
                              settings.max_deadline / 1ms, settings.deadline / 1ms);
  }
}

}  // namespace

std::vector<Rule> read_rules(const TomlValue& value) {
  std::vector<Rule> rules;
  for (const TomlValue& item : value.list_items()) rules.push_back(read_rule(item));
  return rules;
}

void read_classes(const TomlValue& value, std::array<ClassSettings, kClassCount>& classes) {
  const TomlTable table(value, kClassNames);
  for (std::size_t index = 0; index < kClassCount; ++index) {
    read_class(table.find_value(kClassNames[index]), static_cast<TrafficClass>(index), classes[index]);
  }
}

}  // namespace kestrel
