#include "lab/scenario_parser.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <cmath>
#include <filesystem>
#include <numeric>

#include "lab/override.hpp"
#include "lab/text_file.hpp"
#include "lab/trace_generator.hpp"

namespace kestrel::lab {
namespace {

constexpr std::size_t kMaxNodeCount = 4000;  // An address has 12 bits for the node.
constexpr std::size_t kMaxMediumCount = 100;
constexpr double kMaxSeconds = 1e7;
constexpr double kMinEncoderRateKbit = 200;
constexpr NumberRange kSecondsRange{0, kMaxSeconds};
constexpr NumberRange kMillisecondsRange{0, 600'000};
constexpr NumberRange kProbabilityRange{0, 1};
constexpr NumberRange kRateRange{0, 1e8};

struct ConditionKey {
  NumberRange range;
  std::optional<double> default_value;
  bool applies_to_serial = true;
};

// In the order of Condition.
constexpr std::array<ConditionKey, kConditionCount> kConditionKeys = {{
    {kRateRange, std::nullopt},
    {kMillisecondsRange, 0},
    {kMillisecondsRange, 0},
    {kProbabilityRange, 0},
    {kMillisecondsRange, 0},
    {{0, 0.5}, 0},
    {kProbabilityRange, 0, false},
    {kMillisecondsRange, 10, false},
    {kProbabilityRange, 0, false},
    {{68, 65535}, 65535, false},
    {{0.001, 1}, 1, false},
}};

constexpr std::array<std::string_view, 3> kMediumTypeNames = {"shared", "access", "serial"};
constexpr std::array<std::string_view, 3> kAddressingNames = {"unicast", "multicast", "anycast"};
constexpr std::array<std::string_view, 3> kDirectionNames = {"both", "tx", "rx"};

Duration round_seconds(double seconds) { return Duration{std::llround(seconds * 1e6)}; }

Duration read_seconds(TableReader& table, std::string_view key, std::optional<Duration> default_value,
                      NumberRange range = kSecondsRange) {
  return round_seconds(
      table.read_number(key, range, default_value ? std::optional(to_seconds(*default_value)) : std::nullopt));
}

Duration read_milliseconds(TableReader& table, std::string_view key, Duration default_value = {},
                           NumberRange range = kMillisecondsRange) {
  return round_seconds(table.read_number(key, range, to_milliseconds(default_value)) / 1000);
}

// Names become interface names, file names and metric scopes.
std::string read_name(TableReader& table, std::size_t max_length, std::optional<std::string> default_value = {}) {
  std::string name = table.read_text("name", std::move(default_value));
  const bool is_valid = !name.empty() && name.size() <= max_length && name[0] >= 'a' &&
                        name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string::npos;
  if (table.has_key("name") && !is_valid) {
    table.throw_error("name", fmt::format("expected a letter and up to {} more of a-z, 0-9 and _", max_length - 1));
  }
  return name;
}

MediumIndex find_medium(const TableReader& table, std::string_view key, const std::string& name,
                        const Scenario& scenario) {
  const auto medium = std::ranges::find(scenario.media, name, &MediumSpec::name);
  if (medium == scenario.media.end()) table.throw_error(key, fmt::format("no medium is named \"{}\"", name));
  return medium - scenario.media.begin();
}

// Accepts "GROUP", "GROUP-N", "GROUP-N..M" and "PREFIX*".
NodeList select_nodes(const Scenario& scenario, const std::string& selector) {
  const std::size_t dots = selector.find("..");
  const std::string first_name = selector.substr(0, dots);
  const bool is_wildcard = selector.ends_with('*');
  const std::string prefix =
      is_wildcard ? selector.substr(0, selector.size() - 1) : selector.substr(0, selector.find('-')) + '-';
  const std::string last_name = dots == std::string::npos ? first_name : prefix + selector.substr(dots + 2);
  const bool is_group = is_wildcard || prefix.size() > selector.size();
  NodeList nodes;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    const std::string& name = scenario.nodes[node].name;
    if (is_group ? name.starts_with(prefix) : !nodes.empty() || name == first_name) nodes.push_back(node);
    if (name == last_name) return nodes;
  }
  return is_group ? nodes : NodeList();
}

NodeList read_nodes(TableReader& table, std::string_view key, const Scenario& scenario,
                    const MediumSpec* medium = nullptr) {
  std::set<NodeIndex> nodes;
  for (const std::string& selector : table.read_text_list(key)) {
    const NodeList selected = select_nodes(scenario, selector);
    if (selected.empty()) table.throw_error(key, fmt::format("no group or node is named \"{}\"", selector));
    if (medium != nullptr && !std::ranges::includes(medium->members, selected)) {
      table.throw_error(key, fmt::format("\"{}\" is not on the medium \"{}\"", selector, medium->name));
    }
    nodes.insert(selected.begin(), selected.end());
  }
  return {nodes.begin(), nodes.end()};
}

NodeList read_optional_nodes(TableReader& table, std::string_view key, const Scenario& scenario,
                             const MediumSpec* medium, const NodeList& default_nodes = {}) {
  table.allow_key(key);
  return table.has_key(key) ? read_nodes(table, key, scenario, medium) : default_nodes;
}

std::vector<NodeRelation> read_relations(TableReader& parent, std::string_view key, const Scenario& scenario,
                                         const MediumSpec* medium = nullptr) {
  std::vector<NodeRelation> relations;
  for (TableReader& table : parent.read_table_array(key)) {
    relations.push_back({read_nodes(table, "nodes", scenario, medium), read_nodes(table, "peers", scenario, medium)});
    table.check_all_keys_read();
  }
  return relations;
}

Area read_area(TableReader table) {
  constexpr double kMaxDistanceMeters = 1e7;
  const Area area{table.read_number("x_m", {-kMaxDistanceMeters, kMaxDistanceMeters}, 0),
                  table.read_number("y_m", {-kMaxDistanceMeters, kMaxDistanceMeters}, 0),
                  table.read_number("width_m", {0, kMaxDistanceMeters}, 0),
                  table.read_number("height_m", {0, kMaxDistanceMeters}, 0)};
  table.check_all_keys_read();
  return area;
}

void read_group(TableReader& table, Scenario& scenario) {
  const std::string name = read_name(table, 20);
  if (!select_nodes(scenario, name).empty()) table.throw_error("name", "another group has this name");
  NodeSpec node;
  for (const std::string& medium_name : table.read_text_list("media")) {
    const MediumIndex medium = find_medium(table, "media", medium_name, scenario);
    if (std::ranges::count(node.media, medium) > 0) table.throw_error("media", medium_name + " is listed twice");
    node.media.push_back(medium);
  }
  if (node.media.size() > kMaxNodeMediumCount) {
    table.throw_error("media", fmt::format("a node takes at most {} media", kMaxNodeMediumCount));
  }
  node.bulk_max_bytes = table.read_integer("bulk_max_bytes", {1, 1e15}, node.bulk_max_bytes);
  node.bulk_lifetime = read_seconds(table, "bulk_lifetime_s", node.bulk_lifetime, {1, kMaxSeconds});
  node.max_drift_ppm = table.read_number("max_drift_ppm", {0, 10'000}, node.max_drift_ppm);
  node.min_drift_ppm = table.read_number("drift_ppm", {-10'000, 10'000}, -node.max_drift_ppm);
  if (table.has_key("drift_ppm")) node.max_drift_ppm = node.min_drift_ppm;
  node.max_wall_clock_error = read_seconds(table, "max_wall_clock_error_s", node.max_wall_clock_error);
  node.relays_traffic = table.read_flag("relay", true);
  const std::optional<Role> role =
      parse_role(table.read_text("role", std::string(get_role_name(parse_role(name).value_or(node.role)))));
  if (!role) table.throw_error("role", fmt::format("expected one of {}", fmt::join(kRoleNames, ", ")));
  node.role = *role;
  table.allow_key("area");
  if (table.has_key("area")) {
    node.area = read_area(table.read_table("area"));
    node.speed_m_s = table.read_number("speed_m_s", {0, 1000}, 0);
  }
  const std::int64_t count = table.read_integer("count", {1, kMaxNodeCount}, 1);
  if (scenario.nodes.size() + count > kMaxNodeCount) {
    table.throw_error("count", fmt::format("a scenario takes at most {} nodes", kMaxNodeCount));
  }
  for (std::int64_t number = 1; number <= count; ++number) {
    node.name = fmt::format("{}-{}", name, number);
    for (const MediumIndex medium : node.media) scenario.media[medium].members.push_back(scenario.nodes.size());
    scenario.nodes.push_back(node);
  }
  table.check_all_keys_read();
}

void read_serial_keys(TableReader& table, const Scenario& scenario, MediumSpec& medium) {
  medium.is_multipoint = table.read_flag("multipoint");
  if (!medium.is_multipoint) {
    const NodeList hub = read_nodes(table, "hub", scenario, &medium);
    if (hub.size() != 1) table.throw_error("hub", "expected one node");
    medium.hub = hub[0];
  }
  medium.buffer_bytes = table.read_integer("buffer_bytes", {1, 1e7}, 2048);
  medium.air_packet_bytes = table.read_integer("air_packet_bytes", {1, 65535}, medium.air_packet_bytes);
  medium.slot = read_milliseconds(table, "slot_ms", {}, {1, 10'000});
  if (medium.slot > 0s) {
    medium.slot_gap = read_milliseconds(table, "slot_gap_ms", {}, {0, to_milliseconds(medium.slot) / 2});
    medium.yields_slots = table.read_flag("yield_slots");
  }
  medium.air_overhead_bytes = table.read_integer("air_overhead_bytes", {0, 1000}, 0);
  medium.radio_status_hz = table.read_number("radio_status_hz", {0, 100}, 0);
  const double fair_rate_kbit = medium.conditions[Condition::kRateKbit] / static_cast<double>(medium.count_senders());
  medium.configured_rate_kbit = table.read_number("configured_rate_kbit", {0.1, 1e5}, fair_rate_kbit);
  if (medium.configured_rate_kbit == 0) table.throw_error("rate_kbit", "a rate of 0 requires configured_rate_kbit");
}

LinkTrace read_trace_file(TableReader& table, const Scenario& scenario) {
  const std::string path = std::filesystem::path(scenario.directory) / table.read_text("trace");
  const Result<std::string> text = read_text_file(path);
  if (!text) table.throw_error("trace", text.error().message);
  Result<LinkTrace> trace = parse_link_trace(*text);
  if (!trace) table.throw_error("trace", fmt::format("{}: {}", path, trace.error().message));
  return std::move(*trace);
}

// At most one of the traces has a rate, and at most one a delay.
std::vector<std::shared_ptr<const LinkTrace>> read_traces(TableReader& table, const Scenario& scenario,
                                                          const MediumSpec& medium) {
  std::vector<std::shared_ptr<const LinkTrace>> traces;
  if (medium.type == MediumType::kSerial) return traces;
  const bool has_node_rates = medium.type == MediumType::kAccess && !medium.is_shared_cell;
  const auto medium_index = static_cast<std::uint64_t>(&medium - scenario.media.data());
  table.allow_key("trace");
  if (table.has_key("trace")) {
    const LinkTrace& trace = *traces.emplace_back(std::make_shared<const LinkTrace>(read_trace_file(table, scenario)));
    if (trace.has_rate && !has_node_rates) {
      table.throw_error("trace", "a trace with rate_kbit requires an access medium without shared_cell");
    }
    if (trace.has_rate && table.has_key("trace_model")) {
      table.throw_error("trace", "expected trace or trace_model, not both");
    }
    if (trace.has_delay && table.has_key("delay_model")) {
      table.throw_error("trace", "expected a trace with delay_ms or delay_model, not both");
    }
  }
  const auto rate_model =
      static_cast<TraceModel>(has_node_rates ? table.read_choice("trace_model", kTraceModelNames, 0) : 0);
  if (has_node_rates && table.has_key("trace_model")) {
    const double mean_rate_kbit = table.read_number("rate_kbit", kRateRange, medium.conditions[Condition::kRateKbit]);
    traces.push_back(std::make_shared<const LinkTrace>(generate_rate_trace(
        rate_model, mean_rate_kbit, Random(scenario.seed, SeedDomain::kTraceModel, {medium_index}))));
  }
  const auto delay_model = static_cast<DelayModel>(table.read_choice("delay_model", kDelayModelNames, 0));
  if (table.has_key("delay_model")) {
    const double min_delay_ms =
        table.read_number("delay_ms", kMillisecondsRange, medium.conditions[Condition::kDelayMs]);
    traces.push_back(std::make_shared<const LinkTrace>(generate_delay_trace(
        delay_model, min_delay_ms, Random(scenario.seed, SeedDomain::kTraceModel, {medium_index, 1}))));
  }
  return traces;
}

// Whether the medium has this condition as a key of its own, or of a `set` event.
bool has_condition(const MediumSpec& medium, std::size_t index) {
  if (index == to_index(Condition::kRateScale)) return medium.type == MediumType::kShared || medium.is_shared_cell;
  return medium.type != MediumType::kSerial || kConditionKeys[index].applies_to_serial;
}

void read_range_keys(TableReader& table, const Scenario& scenario, MediumSpec& medium) {
  medium.range_m = table.read_number("range_m", {1, 1e7}, 0);
  for (const NodeIndex node : medium.members) {
    if (medium.range_m == 0 || scenario.nodes[node].area) continue;
    table.throw_error("range_m", fmt::format("the group of the member {} has no area", scenario.nodes[node].name));
  }
  medium.has_spatial_reuse = table.read_flag("spatial_reuse");
  if (medium.has_spatial_reuse && (medium.has_dscp_priority || medium.policer_burst_bytes > 0)) {
    table.throw_error("spatial_reuse", "cannot be combined with dscp_priority or policer_burst_bytes");
  }
}

void read_packet_keys(TableReader& table, const Scenario& scenario, MediumSpec& medium) {
  medium.buffer_bytes = table.read_integer("buffer_bytes", {1, 1e10}, 1'000'000);
  medium.mtu = table.read_integer("mtu", {576, 65535}, medium.mtu);
  medium.configured_rate_kbit = table.read_number("configured_rate_kbit", kRateRange, 0);
  medium.packet_airtime = read_milliseconds(table, "packet_airtime_ms");
  medium.max_aggregate_time = read_milliseconds(table, "aggregation_ms");
  medium.max_retry_count = table.read_integer("retries", {0, 1000}, 0);
  medium.retry_delay = read_milliseconds(table, "retry_delay_ms");
  medium.policer_burst_bytes = table.read_integer("policer_burst_bytes", {static_cast<double>(medium.mtu), 1e10}, 0);
  if (medium.type == MediumType::kShared) {
    medium.has_node_queues = table.read_flag("node_queues");
    medium.has_broadcast = table.read_flag("broadcast");
    medium.is_point_to_point = !medium.has_broadcast && table.read_flag("point_to_point");
    if (medium.has_broadcast) medium.broadcast_rate_kbit = table.read_number("broadcast_rate_kbit", {1, 1e8}, 0);
    medium.has_dscp_priority = table.read_flag("dscp_priority");
    return read_range_keys(table, scenario, medium);
  }
  medium.wired_nodes = read_optional_nodes(table, "wired", scenario, &medium);
  medium.nat_nodes = read_optional_nodes(table, "nat", scenario, &medium);
  medium.has_node_queues = medium.is_shared_cell = table.read_flag("shared_cell");
}

void read_medium(TableReader& table, Scenario& scenario, MediumIndex medium_index) {
  MediumSpec& medium = scenario.media[medium_index];
  medium.type = static_cast<MediumType>(table.read_choice("type", kMediumTypeNames));
  const bool is_serial = medium.type == MediumType::kSerial;
  for (std::size_t index = 0; index < kConditionCount; ++index) {
    const ConditionKey& key = kConditionKeys[index];
    medium.conditions.values[index] = has_condition(medium, index)
                                          ? table.read_number(kConditionNames[index], key.range, key.default_value)
                                          : *key.default_value;
  }
  medium.has_common_fades = table.read_flag("common_fades");
  medium.is_metered = table.read_flag("metered");
  medium.hears = read_relations(table, "hears", scenario, &medium);
  if (is_serial) {
    read_serial_keys(table, scenario, medium);
  } else {
    read_packet_keys(table, scenario, medium);
  }
  if (auto traces = read_traces(table, scenario, medium); !traces.empty()) {
    scenario.events.push_back({.medium = medium_index, .nodes = medium.members, .traces = std::move(traces)});
  }
  table.check_all_keys_read();
}

void read_class_keys(TableReader& table, const Scenario& scenario, FlowSpec& flow) {
  switch (flow.traffic_class) {
    case TrafficClass::kVideo:
      flow.rate_kbit = table.read_number("rate_kbit", {1, 1e6});
      flow.fps = table.read_number("fps", {0.1, 1000}, flow.fps);
      flow.gop_frames = table.read_integer("gop_frames", {1, 10'000}, flow.gop_frames);
      flow.uses_intra_refresh = table.read_flag("intra_refresh");
      flow.keyframe_ratio = flow.uses_intra_refresh ? 1 : table.read_number("keyframe_ratio", {1, 1000}, 5);
      if (table.read_flag("adaptive")) {
        flow.min_rate_kbit =
            table.read_number("min_rate_kbit", {1, flow.rate_kbit}, std::min(kMinEncoderRateKbit, flow.rate_kbit));
      }
      flow.is_paced = table.read_flag("paced");
      flow.answers_keyframe_requests = !flow.uses_intra_refresh && table.read_flag("keyframe_requests");
      flow.priority = static_cast<int>(table.read_integer("priority", {-3, 3}, 0));
      break;
    case TrafficClass::kBulk:
      flow.message_bytes = table.read_integer("message_bytes", {8, 4 << 20});
      flow.rate_kbit = table.read_number("rate_kbit", {0.001, 1e8}, 0);
      break;
    case TrafficClass::kDefault:
      table.allow_key("bypass");
      if (!table.has_key("bypass")) break;
      flow.bypass_medium = find_medium(table, "bypass", table.read_text("bypass"), scenario);
      flow.is_in_class_totals = false;
      break;
    default:
      flow.rate_hz = table.read_number("rate_hz", {1e-6, 1e5});
      flow.payload_bytes = table.read_integer("payload_bytes", {4, kDefaultTunMtu - 28});
      flow.mean_talk = read_seconds(table, "talk_s", 0s, {0.01, kMaxSeconds});
      if (flow.mean_talk > 0s) flow.mean_silence = read_seconds(table, "silence_s", std::nullopt);
  }
}

void read_listener_keys(TableReader& table, const Scenario& scenario, FlowSpec& flow) {
  const bool is_position = flow.traffic_class == TrafficClass::kPosition;
  if (is_position && flow.addressing != Addressing::kAnycast) {
    flow.local_listeners = read_optional_nodes(table, "local", scenario, nullptr);
    if (!std::ranges::includes(flow.destinations, flow.local_listeners)) {
      table.throw_error("local", "expected only nodes that `to` selects");
    }
  }
  if (flow.addressing != Addressing::kMulticast) return;
  if (is_position) flow.sampled_sender_count = table.read_integer("sampled_senders", {1, kMaxNodeCount}, kMaxNodeCount);
  flow.group_name = table.read_text("group", "");
  for (const FlowSpec& other : scenario.flows) {
    if (flow.group_name.empty() || other.group_name != flow.group_name) continue;
    if (other.destinations != flow.destinations) {
      table.throw_error("to", "differs from that of another flow of its group");
    }
  }
}

void check_bulk_addressing(const TableReader& table, const Scenario& scenario, const FlowSpec& flow) {
  if (flow.addressing == Addressing::kMulticast) table.throw_error("addressing", "a bulk flow is unicast or anycast");
  for (NodeIndex node = 0; flow.is_for_role() && node < scenario.nodes.size(); ++node) {
    if ((scenario.nodes[node].role == Role::kPost) != std::ranges::binary_search(flow.destinations, node)) {
      table.throw_error("to", "an anycast bulk flow must select exactly the nodes with the role post");
    }
  }
}

// Call once the flow's pairs are known.
void read_main_flow(TableReader& table, const Scenario& scenario, FlowSpec& flow) {
  const std::string name = flow.traffic_class == TrafficClass::kVideo ? table.read_text("fallback_for", "") : "";
  if (name.empty()) return;
  const auto main = std::ranges::find(scenario.flows, name, &FlowSpec::name);
  if (main == scenario.flows.end() || main->traffic_class != TrafficClass::kVideo || main->has_fallback ||
      main->main_flow_index) {
    table.throw_error("fallback_for", "expected the name of an earlier video flow that neither has nor is a fallback");
  }
  const auto has_every_pair = [](const FlowSpec& spec) {
    return spec.addressing == Addressing::kUnicast && spec.pair_count == spec.sources.size() * spec.destinations.size();
  };
  if (flow.sources != main->sources || flow.destinations != main->destinations || !has_every_pair(flow) ||
      !has_every_pair(*main) || flow.name.empty()) {
    table.throw_error("fallback_for", "requires a name, and the same `from` and `to` in both flows, with all pairs");
  }
  flow.main_flow_index = main - scenario.flows.begin();
  flow.is_in_class_totals = false;
}

FlowSpec read_flow(TableReader& table, const Scenario& scenario) {
  FlowSpec flow;
  flow.traffic_class = static_cast<TrafficClass>(table.read_choice("class", kClassNames));
  flow.name = read_name(table, 30, "");
  flow.is_in_class_totals = table.read_flag("in_class_totals", true);
  read_class_keys(table, scenario, flow);
  if (!flow.is_in_class_totals && flow.name.empty()) {
    table.throw_error("name", "a flow that is left out of its class's totals requires a name");
  }
  const MediumSpec* medium = flow.bypass_medium ? &scenario.media[*flow.bypass_medium] : nullptr;
  if (medium != nullptr && (medium->type == MediumType::kSerial || !medium->nat_nodes.empty())) {
    table.throw_error("bypass", "expected a shared or access medium without NAT");
  }
  flow.sources = read_nodes(table, "from", scenario, medium);
  flow.destinations = read_nodes(table, "to", scenario, medium);
  if (flow.traffic_class != TrafficClass::kDefault) {
    flow.addressing = static_cast<Addressing>(table.read_choice("addressing", kAddressingNames, 0));
  }
  if (flow.traffic_class == TrafficClass::kBulk) check_bulk_addressing(table, scenario, flow);
  read_listener_keys(table, scenario, flow);
  if (flow.min_rate_kbit > 0 && flow.addressing != Addressing::kUnicast) {
    table.throw_error("adaptive", "the usable rate is reported for one peer, so the flow must be unicast");
  }
  NodeList common_nodes;
  std::ranges::set_intersection(flow.sources, flow.destinations, std::back_inserter(common_nodes));
  if (flow.addressing == Addressing::kAnycast && !common_nodes.empty()) {
    table.throw_error("to", "an anycast flow's `from` and `to` must have no node in common");
  }
  const std::size_t pair_count = flow.sources.size() * flow.destinations.size() - common_nodes.size();
  if (pair_count == 0) table.throw_error("to", "`from` and `to` select the same single node");
  const std::size_t stream_count = flow.addressing == Addressing::kUnicast ? pair_count : flow.sources.size();
  flow.pair_count = table.read_integer("pairs", {1, static_cast<double>(stream_count)}, stream_count);
  if (flow.rate_hz > 0 || flow.rate_kbit > 0) flow.zipf = table.read_number("zipf", {0, 3}, 0);
  read_main_flow(table, scenario, flow);
  flow.start_time = read_seconds(table, "start_s", 0s);
  const NumberRange stop_range{to_seconds(flow.start_time), kMaxSeconds};
  flow.stop_time = std::min(read_seconds(table, "stop_s", scenario.duration, stop_range), scenario.duration);
  table.check_all_keys_read();
  return flow;
}

void read_link_event_keys(TableReader& table, const Scenario& scenario, EventSpec& event) {
  event.medium = find_medium(table, "medium", table.read_text("medium"), scenario);
  const MediumSpec& medium = scenario.media[event.medium];
  const bool is_serial = medium.type == MediumType::kSerial;
  const Action action = event.action;
  event.nodes = read_optional_nodes(table, "nodes", scenario, &medium,
                                    action == Action::kRebind ? medium.nat_nodes : medium.members);
  if (action <= Action::kRelease) {
    const std::string_view direction = kDirectionNames[table.read_choice("direction", kDirectionNames, 0)];
    event.affects_tx = direction != "rx";
    event.affects_rx = direction != "tx";
  }
  if (action == Action::kBlock || action == Action::kUnblock) {
    event.peers = read_nodes(table, "peers", scenario, &medium);
  }
  if ((action == Action::kStallPort || action == Action::kDrainPort) && !is_serial) {
    table.throw_error("medium", "this action requires a serial medium");
  }
  if ((action == Action::kBlockPorts || action == Action::kUnblockPorts) && is_serial) {
    table.throw_error("medium", "this action requires a shared or access medium");
  }
  if (action == Action::kRebind && (event.nodes.empty() || !std::ranges::includes(medium.nat_nodes, event.nodes))) {
    table.throw_error("nodes", "rebind requires nodes that the medium lists under `nat`");
  }
  if (action != Action::kSet) return;
  event.traces = read_traces(table, scenario, medium);
  if (!event.traces.empty() && table.has_key("trace")) {
    const LinkTrace& trace = *event.traces.front();
    if (trace.has_rate && table.has_key("rate_kbit")) {
      table.throw_error("trace", "expected trace or rate_kbit, not both");
    }
    if (trace.has_delay && table.has_key("delay_ms")) {
      table.throw_error("trace", "expected trace or delay_ms, not both");
    }
  }
  for (std::size_t index = 0; index < kConditionCount; ++index) {
    const ConditionKey& key = kConditionKeys[index];
    if (!has_condition(medium, index)) continue;
    const double value = table.read_number(kConditionNames[index], key.range, 0);
    if (table.has_key(kConditionNames[index])) event.changes.emplace_back(static_cast<Condition>(index), value);
  }
}

// A daemon refuses messages for a peer that it does not list, and the store's promises end with a revocation.
void check_bulk_ends(const TableReader& table, const Scenario& scenario, const EventSpec& event) {
  for (const FlowSpec& flow : scenario.flows) {
    for (const NodeIndex node : event.nodes) {
      const bool is_affected = std::ranges::binary_search(flow.destinations, node) ||
                               (event.action == Action::kRevoke && std::ranges::binary_search(flow.sources, node));
      if (flow.traffic_class != TrafficClass::kBulk || !is_affected) continue;
      table.throw_error("nodes", fmt::format("{} is an end of a bulk flow, which this action does not support",
                                             scenario.nodes[node].name));
    }
  }
}

void read_focus_keys(TableReader& table, const Scenario& scenario, EventSpec& event) {
  const NodeList cameras = read_optional_nodes(table, "camera", scenario, nullptr);
  if (cameras.size() > 1) table.throw_error("camera", "expected one node");
  if (cameras.empty()) return;
  event.focus_node_name = scenario.nodes[cameras.front()].name;
  event.focus_duration = read_seconds(table, "for_s", kDefaultFocusDuration, {1, to_seconds(kMaxFocusDuration)});
}

EventSpec read_event(TableReader& table, const Scenario& scenario) {
  EventSpec event;
  event.action = static_cast<Action>(table.read_choice("action", kActionNames));
  if (is_host_action(event.action)) {
    NodeList all_nodes(scenario.nodes.size());
    std::iota(all_nodes.begin(), all_nodes.end(), 0);
    event.nodes = event.action >= Action::kDestroy || event.action == Action::kFocus
                      ? read_nodes(table, "nodes", scenario)
                      : read_optional_nodes(table, "nodes", scenario, nullptr, all_nodes);
  } else {
    read_link_event_keys(table, scenario, event);
  }
  if (event.action == Action::kJoin || event.action == Action::kRevoke) check_bulk_ends(table, scenario, event);
  if (event.action == Action::kStart) event.wipes_state = table.read_flag("wipe");
  if (event.action == Action::kFocus) read_focus_keys(table, scenario, event);
  if (event.action == Action::kStepWallClock) {
    event.wall_clock_step = read_seconds(table, "step_s", std::nullopt, {-1e9, 1e9});
  }
  table.check_all_keys_read();
  if (event.action == Action::kSet && event.changes.empty() && event.traces.empty()) {
    table.throw_error("action", "set requires a parameter to change, such as rate_kbit or loss");
  }
  return event;
}

void read_classes(TableReader classes, Scenario& scenario) {
  for (std::size_t index = 0; index < kClassCount; ++index) {
    TableReader table = classes.read_table(kClassNames[index]);
    ClassSettings& settings = scenario.classes[index];
    settings.policy = static_cast<Policy>(table.read_choice("policy", kPolicyNames, to_index(settings.policy)));
    settings.survives_link_loss = table.read_flag("survive_link_loss");
    if (index < kRealTimeClassCount) {
      const NumberRange range{1, to_milliseconds(kMaxDeadline)};
      settings.deadline = read_milliseconds(table, "deadline_ms", settings.deadline, range);
      settings.max_deadline = read_milliseconds(table, "max_deadline_ms", settings.max_deadline, range);
      if (settings.deadline > settings.max_deadline) table.throw_error("max_deadline_ms", "is less than deadline_ms");
    }
    table.check_all_keys_read();
  }
  classes.check_all_keys_read();
}

void read_expectations(TableReader expectations, Scenario& scenario) {
  for (const std::string& metric : expectations.list_keys()) {
    TableReader table = expectations.read_table(metric);
    Expectation expectation{.metric = metric};
    for (auto [key, bound] : {std::pair("min", &expectation.min), std::pair("max", &expectation.max)}) {
      const double value = table.read_number(key, {-1e18, 1e18}, 0);
      if (table.has_key(key)) *bound = value;
    }
    table.check_all_keys_read();
    if (!expectation.min && !expectation.max) expectations.throw_error(metric, "expected min, max or both");
    scenario.expectations.push_back(expectation);
  }
}

// Media and flows share the namespace of metric scopes with the classes and the lab's own scopes.
void check_scope_name(const TableReader& table, const std::string& name, const Scenario& scenario) {
  constexpr std::array<std::string_view, 7> kReservedNames = {"daemon",     "engine", "host", "lab",
                                                              "membership", "status", "total"};
  if (std::ranges::count(kClassNames, name) + std::ranges::count(kReservedNames, name) +
          std::ranges::count(scenario.media, name, &MediumSpec::name) >
      0) {
    table.throw_error("name", fmt::format("\"{}\" is already the name of a class, a medium or a metric scope", name));
  }
}

void read_flows(TableReader& root, Scenario& scenario) {
  const bool has_commands_only = root.read_flag("commands_only");
  std::size_t stream_count = 0;
  for (TableReader& table : root.read_table_array("flow")) {
    FlowSpec flow = read_flow(table, scenario);
    if (has_commands_only && flow.traffic_class != TrafficClass::kCommand) flow.stop_time = flow.start_time;
    check_scope_name(table, flow.name, scenario);
    const auto namesake = std::ranges::find(scenario.flows, flow.name, &FlowSpec::name);
    if (!flow.name.empty() && namesake != scenario.flows.end() && namesake->traffic_class != flow.traffic_class) {
      table.throw_error("name", "a flow of another class has this name");
    }
    stream_count += flow.pair_count;
    if (stream_count > kMaxStreamCount) {
      table.throw_error("pairs", fmt::format("all flows together take at most {} pairs", kMaxStreamCount));
    }
    if (flow.main_flow_index) scenario.flows[*flow.main_flow_index].has_fallback = true;
    scenario.flows.push_back(flow);
  }
}

Tuning read_tuning(TableReader table) {
  Tuning values;
#define KESTREL_TUNING_VALUE(name, value) values.name = table.read_number(#name, {0, 1e6}, values.name);
#include "congestion/tuning_values.inc"
#undef KESTREL_TUNING_VALUE
  table.check_all_keys_read();
  return values;
}

Scenario read_scenario(TableReader root, const std::string& file_name) {
  Scenario scenario;
  scenario.directory = std::filesystem::path(file_name).parent_path();
  scenario.description = root.read_text("description", "");
  scenario.seed = root.read_integer("seed", {0, 9e18}, 1);
  scenario.duration = read_seconds(root, "duration_s", std::nullopt, {0.001, kMaxSeconds});
  scenario.settle = read_seconds(root, "settle_s", scenario.settle);
  scenario.warmup = read_seconds(root, "warmup_s", scenario.warmup);
  scenario.controls_congestion = root.read_flag("congestion_control", true);
  scenario.uses_certificates = root.read_flag("certificates");
  scenario.sends_summaries = root.read_flag("summaries");
  if (const Duration error = read_seconds(root, "clock_error_s", 0s); error > 0s) scenario.clock_error = error;
  scenario.excuses_long_round_trips = root.read_flag("excuse_long_round_trips");
  read_classes(root.read_table("class"), scenario);
  if (root.has_key("tuning")) scenario.tuning = read_tuning(root.read_table("tuning"));

  // Groups refer to media by name, and media refer to nodes.
  std::vector<TableReader> medium_tables = root.read_table_array("medium");
  if (medium_tables.size() > kMaxMediumCount) {
    root.throw_error("medium", fmt::format("a scenario takes at most {} media", kMaxMediumCount));
  }
  for (TableReader& table : medium_tables) {
    const std::string name = read_name(table, 12);
    check_scope_name(table, name, scenario);
    scenario.media.push_back({.name = name});
  }
  for (TableReader& table : root.read_table_array("group")) read_group(table, scenario);
  if (scenario.nodes.empty()) root.throw_error("group", "a scenario requires at least one [[group]]");
  for (MediumIndex index = 0; index < medium_tables.size(); ++index) read_medium(medium_tables[index], scenario, index);

  read_flows(root, scenario);
  scenario.extra_peers = read_relations(root, "peering", scenario);
  std::set<NodeIndex> joining_nodes;
  for (TableReader& table : root.read_table_array("event")) {
    const LabTime time = read_seconds(table, "at_s", std::nullopt, {-to_seconds(scenario.settle), kMaxSeconds});
    const Duration period = read_seconds(table, "every_s", 0s, {0.001, kMaxSeconds});
    EventSpec& event = scenario.events.emplace_back(read_event(table, scenario));
    event.time = time;
    event.period = period;
    if (event.action == Action::kJoin) joining_nodes.insert(event.nodes.begin(), event.nodes.end());
  }
  scenario.joining_nodes.assign(joining_nodes.begin(), joining_nodes.end());
  read_expectations(root.read_table("expect"), scenario);
  root.check_all_keys_read();
  return scenario;
}

template <typename Reader>
auto parse_document(std::string_view text, const std::string& file_name, const Reader& reader)
    -> Result<decltype(reader(std::declval<toml::table&>()))> {
  try {
    toml::table root = toml::parse(text, file_name);
    return reader(root);
  } catch (const toml::parse_error& error) {
    return make_error("{}:{}: {}", file_name, error.source().begin.line, error.description());
  } catch (const ScenarioError& error) {
    return make_error("{}", error.what());
  }
}

}  // namespace

Result<Scenario> parse_scenario(std::string_view text, const std::string& file_name,
                                const std::vector<std::string>& overrides) {
  return parse_document(text, file_name, [&](toml::table& root) {
    for (const std::string& assignment : overrides) apply_override(root, assignment);
    return read_scenario(TableReader(root, ""), file_name);
  });
}

Result<EventSpec> parse_event(std::string_view text, const Scenario& scenario) {
  return parse_document(text, "event", [&](const toml::table& root) {
    TableReader table(root, "");
    return read_event(table, scenario);
  });
}

}  // namespace kestrel::lab
