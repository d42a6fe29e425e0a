// [[link]]
#include <map>

#include "config/sections.hpp"
#include "config/values.hpp"

namespace kestrel {
namespace {

constexpr double kMinRateKbit = 0.1;
constexpr double kMaxRateKbit = 100'000'000;
constexpr double kPayloadBitsPerBaud = 0.8;  // A start bit and a stop bit surround each byte.

// What two links cannot share.
struct LinkResources {
  UniqueValues names;
  UniqueValues devices;
  std::map<std::uint16_t, std::map<std::string, std::string>> link_names_by_port_and_interface;
};

void check_port(const TomlValue& value, const LinkConfig& link, LinkResources& resources) {
  auto& link_names = resources.link_names_by_port_and_interface[link.port];
  // A socket without an interface takes its port on all of them.
  auto conflict = link.interface.empty() ? link_names.begin() : link_names.find(link.interface);
  if (conflict == link_names.end()) conflict = link_names.find("");
  if (conflict != link_names.end()) {
    value.report_error("link {:?} also uses port {}; give each link its own port, or each its own interface",
                       conflict->second, link.port);
  }
  link_names.emplace(link.interface, link.name);
}

void read_udp_link(const TomlTable& table, LinkConfig& link, LinkSettings& settings, LinkResources& resources) {
  table.reject_keys({"device", "baud", "multipoint"}, "applies only to a link with type = \"serial\"");
  const TomlValue interface = table.find_value("interface");
  link.interface = read_interface_name(interface).value_or("");
  link.port = table.find_value("port").get_integer(1, UINT16_MAX).value_or(kDefaultUdpPort);
  check_port(table.find_value("port"), link, resources);
  settings.socket_name = fmt::format("{}:{}", link.interface, link.port);

  link.marks_dscp = table.find_value("dscp").get_boolean().value_or(link.marks_dscp);
  settings.is_shared = table.find_value("shared").get_boolean();

  const TomlValue gateway = table.find_value("gateway");
  link.gateway = read_address(gateway);
  if (link.gateway && !interface.is_present()) {
    gateway.report_error("needs the link's interface; add interface = \"NAME\"");
  }

  const TomlValue broadcast = table.find_value("broadcast");
  if (const auto text = broadcast.get_string()) {
    settings.broadcast_endpoint = parse_endpoint_or_address(*text, link.port);
    if (!settings.broadcast_endpoint) {
      broadcast.report_error("{:?} is not an address; write one like \"192.168.10.255\" or \"192.168.10.255:7470\"",
                             *text);
    }
  }
}

// Applies to the last link.
void read_posts(const TomlValue& value, Config& config) {
  const std::vector<TomlValue> items = value.list_items();
  if (items.size() > kMaxPostCount) {
    return value.report_error("has {} endpoints; keep at most {}", items.size(), kMaxPostCount);
  }
  for (const TomlValue& item : items) {
    const auto endpoint = read_remote_endpoint(item);
    if (!endpoint) continue;
    if (const auto* name = std::get_if<DnsEndpoint>(&*endpoint)) {
      config.dns_posts.push_back({config.links.size() - 1, name->host, name->port});
    } else {
      config.engine.links.back().post_endpoints.push_back(std::get<Endpoint>(*endpoint));
    }
  }
}

void read_serial_link(const TomlTable& table, LinkConfig& link, LinkSettings& settings, LinkResources& resources) {
  table.reject_keys({"interface", "port", "gateway", "broadcast", "dscp", "shared", "posts"},
                    "applies only to a link with type = \"udp\"");
  const TomlValue device = table.require_value("device", "\"/dev/ttyUSB0\"");
  if (const auto path = device.get_path()) {
    link.device = *path;
    resources.devices.add_value(path->string(), device, "give each serial link its own device");
  }
  link.baud = table.require_value("baud", "115200").get_integer(300, 12'000'000).value_or(0);
  if (settings.rate_kbit == 0) settings.rate_kbit = link.baud * kPayloadBitsPerBaud / 1000;
  settings.is_multipoint = table.find_value("multipoint").get_boolean().value_or(false);
}

void read_allowance(const TomlTable& table, LinkSettings& settings) {
  if (!settings.is_metered) {
    return table.reject_keys({"allowance_bytes", "reset_day"}, "applies only to a link with metered = true");
  }
  settings.allowance.bytes = table.find_value("allowance_bytes").get_integer(1, INT64_MAX).value_or(0);
  settings.allowance.reset_day = table.find_value("reset_day").get_integer(1, 31).value_or(1);
}

}  // namespace

void read_links(const TomlValue& value, Config& config) {
  LinkResources resources;
  for (const TomlValue& item : value.list_items()) {
    const TomlTable table(
        item, {"name", "type", "rate_kbit", "metered", "allowance_bytes", "reset_day", "interface", "port", "gateway",
               "broadcast", "dscp", "shared", "posts", "device", "baud", "multipoint"});
    LinkConfig& link = config.links.emplace_back();
    LinkSettings& settings = config.engine.links.emplace_back();
    const TomlValue name = table.require_value("name", "\"mesh\"");
    if (const auto text = read_name(name)) {
      link.name = settings.name = *text;
      resources.names.add_value(*text, name, "give each link its own name");
    }
    settings.rate_kbit = table.find_value("rate_kbit").get_number(kMinRateKbit, kMaxRateKbit).value_or(0);
    settings.is_metered = table.find_value("metered").get_boolean().value_or(false);
    read_allowance(table, settings);

    const auto configurable_types = std::span(kLinkTypeNames).first(to_index(LinkType::kRelay));
    const auto type = table.require_value("type", "\"udp\" or \"serial\"").get_choice(configurable_types);
    // kRelay marks an invalid type, so that the paths on this link cause no further errors.
    link.type = settings.type = type ? static_cast<LinkType>(*type) : LinkType::kRelay;
    if (link.type == LinkType::kUdp) {
      read_udp_link(table, link, settings, resources);
      read_posts(table.find_value("posts"), config);
    }
    if (link.type == LinkType::kSerial) read_serial_link(table, link, settings, resources);
    if (link.interface == config.node.interface) {
      table.find_value("interface").report_error("is the tunnel's own interface; name the link's, like \"wwan0\"");
    }
  }
}

}  // namespace kestrel
