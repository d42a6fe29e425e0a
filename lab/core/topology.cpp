#include "lab/topology.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "crypto/keys.hpp"
#include "lab/credentials.hpp"
#include "lab/ipv4.hpp"
#include "lab/node_set.hpp"
#include "lab/random.hpp"

namespace kestrel::lab {
namespace {

constexpr std::uint16_t kFirstDestinationPort = 20'000;
constexpr std::uint16_t kFirstSourcePort = kFirstDestinationPort + kMaxStreamCount;
constexpr std::uint32_t kAnycastSubnet = 98;
constexpr std::uint32_t kOverlaySubnet = 99;
constexpr std::uint32_t kFirstMediumSubnet = 100;
constexpr std::uint32_t kNodeBits = 12;

IpAddress make_address(std::uint32_t first_byte, std::uint32_t subnet, std::uint32_t host) {
  IpAddress address;
  ByteWriter(address.bytes).write_integer(first_byte << 24 | subnet << 16 | host, 4);
  return address;
}

std::vector<LinkPlan> plan_links(const Scenario& scenario, NodeIndex node) {
  std::vector<LinkPlan> links;
  for (const MediumIndex index : scenario.nodes[node].media) {
    const MediumSpec& medium = scenario.media[index];
    if (medium.type != MediumType::kSerial) {
      links.push_back({medium.name, index, false, get_link_address(index, node)});
    } else if (medium.is_multipoint) {
      links.push_back({medium.name, index, true});
    } else if (medium.hub != node) {
      links.push_back({medium.name, index, true, {}, medium.hub});
    } else {
      for (const NodeIndex member : medium.members) {
        if (member != node) links.push_back({medium.name + '-' + scenario.nodes[member].name, index, true, {}, member});
      }
    }
  }
  return links;
}

NodePlan plan_node(const Scenario& scenario, NodeIndex node) {
  const NodeSpec& spec = scenario.nodes[node];
  Random random(scenario.seed, SeedDomain::kNode, {node});
  NodePlan plan{.overlay_address = make_address(10, kOverlaySubnet, node + 1), .links = plan_links(scenario, node)};
  random.fill_bytes(plan.private_key);
  plan.public_key = derive_public_key(plan.private_key);
  plan.drift_ppm = std::lerp(spec.min_drift_ppm, spec.max_drift_ppm, random.draw_uniform());
  plan.wall_clock_error = scale_duration(spec.max_wall_clock_error, 2 * random.draw_uniform() - 1);
  return plan;
}

// Returns FlowSpec::pair_count sources with their destinations. The order is random, and is the rank for zipf.
std::vector<std::pair<NodeIndex, NodeList>> sample_pairs(const FlowSpec& flow, Random random) {
  const bool is_unicast = flow.addressing == Addressing::kUnicast;
  const std::size_t column_count = is_unicast ? flow.destinations.size() : 1;
  const std::size_t candidate_count = flow.sources.size() * column_count;
  // A Fisher-Yates shuffle that stores only the displaced elements.
  std::map<std::size_t, std::size_t> displaced;
  const auto get_element = [&](std::size_t index) -> std::size_t& {
    return displaced.try_emplace(index, index).first->second;
  };
  std::vector<std::pair<NodeIndex, NodeList>> pairs;
  for (std::size_t index = 0; index < candidate_count && pairs.size() < flow.pair_count; ++index) {
    std::swap(get_element(index), get_element(index + random.draw_bits() % (candidate_count - index)));
    const std::size_t candidate = get_element(index);
    const NodeIndex source = flow.sources[candidate / column_count];
    NodeList destinations = is_unicast ? NodeList{flow.destinations[candidate % column_count]} : flow.destinations;
    std::erase(destinations, source);
    if (!destinations.empty()) pairs.emplace_back(source, std::move(destinations));
  }
  return pairs;
}

IpAddress get_group_address(const Scenario& scenario, const Stream& stream) {
  const std::string& name = scenario.flows[stream.flow_index].group_name;
  if (name.empty()) return make_address(239, 2, stream.index + 1);
  return make_address(239, 3,
                      std::ranges::find(scenario.flows, name, &FlowSpec::group_name) - scenario.flows.begin() + 1);
}

void assign_endpoints(const Scenario& scenario, Stream& stream, std::vector<NodePlan>& nodes) {
  const FlowSpec& flow = scenario.flows[stream.flow_index];
  stream.bulk_addressee = scenario.nodes[stream.destinations[0]].name;
  if (flow.is_for_role()) {
    stream.bulk_addressee = get_role_name(Role::kPost);
    return;
  }
  const auto get_address = [&](NodeIndex node) {
    return flow.bypass_medium ? get_link_address(*flow.bypass_medium, node) : nodes[node].overlay_address;
  };
  IpAddress destination = get_address(stream.destinations[0]);
  if (flow.addressing != Addressing::kUnicast) {
    const bool is_multicast = flow.addressing == Addressing::kMulticast;
    destination =
        is_multicast ? get_group_address(scenario, stream) : make_address(10, kAnycastSubnet, stream.flow_index + 1);
    for (const NodeIndex node : stream.destinations) {
      auto& addresses = is_multicast ? nodes[node].multicast_groups : nodes[node].anycast_addresses;
      if (std::ranges::count(addresses, destination) == 0) addresses.push_back(destination);
    }
  }
  stream.source_endpoint = {get_address(stream.source), static_cast<std::uint16_t>(kFirstSourcePort + stream.index)};
  stream.destination_endpoint = {destination, static_cast<std::uint16_t>(kFirstDestinationPort + stream.index)};
}

void add_streams(Topology& topology, std::size_t flow_index) {
  const FlowSpec& flow = topology.scenario.flows[flow_index];
  auto pairs = sample_pairs(flow, Random(topology.scenario.seed, SeedDomain::kPairs, {flow_index}));
  const auto get_weight = [&](std::size_t index) { return std::pow(static_cast<double>(index + 1), -flow.zipf); };
  double weight_sum = 0;
  for (std::size_t index = 0; index < pairs.size(); ++index) weight_sum += get_weight(index);
  for (std::size_t index = 0; index < pairs.size(); ++index) {
    Stream stream{.index = static_cast<StreamIndex>(topology.streams.size()),
                  .flow_index = flow_index,
                  .traffic_class = flow.traffic_class,
                  .source = pairs[index].first,
                  .destinations = std::move(pairs[index].second),
                  .bulk_stream_name = fmt::format("flow-{}", flow_index),
                  .rate_factor = get_weight(index) * static_cast<double>(pairs.size()) / weight_sum};
    assign_endpoints(topology.scenario, stream, topology.nodes);
    for (Stream& main : flow.main_flow_index ? std::span(topology.streams) : std::span<Stream>()) {
      if (main.flow_index != flow.main_flow_index) continue;
      if (main.source == stream.source && main.destinations == stream.destinations) main.fallback_index = stream.index;
    }
    topology.streams.push_back(std::move(stream));
  }
}

void assign_peers(Topology& topology) {
  std::vector<NodeSet> peers(topology.nodes.size(), NodeSet(topology.nodes.size()));
  const auto connect_nodes = [&](NodeIndex node, const NodeList& others) {
    for (const NodeIndex other : others) {
      if (other == node) continue;
      peers[node].set(other);
      peers[other].set(node);
    }
  };
  for (const Stream& stream : topology.streams) {
    if (!topology.scenario.flows[stream.flow_index].bypass_medium) connect_nodes(stream.source, stream.destinations);
  }
  for (const NodeRelation& relation : topology.scenario.extra_peers) {
    for (const NodeIndex node : relation.first) connect_nodes(node, relation.second);
  }
  for (std::size_t node = 0; node < peers.size(); ++node) {
    for (std::size_t peer = peers[node].find_first(); peer != NodeSet::npos; peer = peers[node].find_next(peer)) {
      topology.nodes[node].peers.push_back(peer);
    }
  }
}

PeerSettings make_peer_settings(const Topology& topology, NodeIndex node, NodeIndex peer) {
  const NodePlan& plan = topology.nodes[peer];
  PeerSettings settings{topology.scenario.nodes[peer].name, plan.public_key, {{plan.overlay_address, 32}}};
  if (topology.scenario.nodes[peer].role == Role::kPost) settings.role = Role::kPost;
  for (const IpAddress& address : plan.anycast_addresses) {
    if (std::ranges::count(topology.nodes[node].anycast_addresses, address) == 0) {
      settings.allowed_ips.push_back({address, 32});
    }
  }
  for (const MediumIndex medium : topology.scenario.nodes[node].media) {
    const std::optional<LinkIndex> link_index = topology.find_link(node, medium, peer);
    // The endpoint of a peer behind NAT is learned from its packets.
    if (!link_index || std::ranges::binary_search(topology.scenario.media[medium].nat_nodes, peer)) continue;
    if (settings.paths.size() == kMaxConfiguredPathsPerPeer) break;
    const LinkPlan& link = topology.nodes[node].links[*link_index];
    PathSettings& path = settings.paths.emplace_back(PathSettings{link.name});
    if (!link.is_serial) path.endpoint = Endpoint{get_link_address(medium, peer), kLinkPort};
  }
  return settings;
}

std::vector<Endpoint> list_post_endpoints(const Scenario& scenario, MediumIndex index, NodeIndex node) {
  const MediumSpec& medium = scenario.media[index];
  std::vector<Endpoint> endpoints;
  if (medium.type == MediumType::kSerial || medium.has_broadcast) return endpoints;
  for (const NodeIndex member : medium.members) {
    if (member != node && scenario.nodes[member].role == Role::kPost &&
        !std::ranges::binary_search(medium.nat_nodes, member)) {
      endpoints.push_back({get_link_address(index, member), kLinkPort});
    }
  }
  return endpoints;
}

// A flow's streams have consecutive ports, so one rule covers them.
std::vector<Rule> make_rules(const Topology& topology) {
  std::vector<Rule> rules;
  for (std::size_t index = 0; index < topology.scenario.flows.size(); ++index) {
    const FlowSpec& flow = topology.scenario.flows[index];
    if (!is_real_time(flow.traffic_class) || flow.main_flow_index) continue;
    const auto streams = std::ranges::equal_range(topology.streams, index, {}, &Stream::flow_index);
    const PortRange ports{streams.front().destination_endpoint.port, streams.back().destination_endpoint.port};
    rules.push_back({.traffic_class = flow.traffic_class,
                     .protocol = kProtocolUdp,
                     .destination_ports = {ports},
                     .priority = flow.priority});
    for (const Stream& stream : streams) {
      if (!stream.fallback_index) continue;
      const std::uint16_t port = topology.streams[*stream.fallback_index].destination_endpoint.port;
      rules.back().fallback_ports.push_back({port, port});
    }
  }
  return rules;
}

}  // namespace

IpAddress get_link_address(MediumIndex medium, NodeIndex node) {
  return make_address(10, kFirstMediumSubnet + medium, node + 1);
}

IpAddress get_broadcast_address(MediumIndex medium) { return make_address(10, kFirstMediumSubnet + medium, 0xffff); }

IpAddress get_public_address(MediumIndex medium, NodeIndex node, std::uint32_t rebind_count) {
  return make_address(10, kFirstMediumSubnet + medium, (1 + rebind_count % 14) << kNodeBits | (node + 1));
}

IpAddress get_ipv6_address(const NodePlan& node) {
  IpAddress address{.bytes = {0xfd, 0x99}, .is_ipv6 = true};
  std::ranges::copy(node.overlay_address.get_bytes(), address.bytes.end() - 4);
  return address;
}

NodeIndex get_address_owner(const IpAddress& address) {
  return (ByteReader(address.bytes).read_integer(4) & ((1U << kNodeBits) - 1)) - 1;
}

std::optional<LinkIndex> Topology::find_link(NodeIndex node, MediumIndex medium, NodeIndex peer) const {
  if (!std::ranges::binary_search(scenario.media[medium].members, peer)) return std::nullopt;
  const std::vector<LinkPlan>& links = nodes[node].links;
  for (LinkIndex index = 0; index < links.size(); ++index) {
    if (links[index].medium == medium && links[index].serial_peer.value_or(peer) == peer) return index;
  }
  return std::nullopt;
}

const Stream* Topology::find_stream(std::uint16_t port) const {
  if (port < kFirstDestinationPort) return nullptr;
  const std::size_t index = port - (port < kFirstSourcePort ? kFirstDestinationPort : kFirstSourcePort);
  return index < streams.size() ? &streams[index] : nullptr;
}

std::string Topology::format_pair(NodeIndex source, NodeIndex destination) const {
  return scenario.nodes[source].name + " > " + scenario.nodes[destination].name;
}

Topology build_topology(Scenario scenario) {
  Topology topology{std::move(scenario)};
  for (NodeIndex node = 0; node < topology.scenario.nodes.size(); ++node) {
    topology.nodes.push_back(plan_node(topology.scenario, node));
  }
  for (std::size_t index = 0; index < topology.scenario.flows.size(); ++index) add_streams(topology, index);
  assign_peers(topology);
  for (NodeIndex node = 0; node < topology.nodes.size() && topology.scenario.uses_certificates; ++node) {
    topology.nodes[node].certificate = make_certificate(topology, node);
  }
  return topology;
}

EngineSettings make_engine_settings(const Topology& topology, NodeIndex node, const NodeList& unlisted_nodes) {
  const Scenario& scenario = topology.scenario;
  const NodePlan& plan = topology.nodes[node];
  EngineSettings settings{.name = scenario.nodes[node].name,
                          .private_key = plan.private_key,
                          .rules = make_rules(topology),
                          .classes = scenario.classes,
                          .relays_traffic = scenario.nodes[node].relays_traffic,
                          .controls_congestion = scenario.controls_congestion,
                          .clock_error = scenario.clock_error};
  for (const LinkPlan& link : plan.links) {
    const MediumSpec& medium = scenario.media[link.medium];
    settings.links.push_back({.name = link.name,
                              .type = link.is_serial ? LinkType::kSerial : LinkType::kUdp,
                              .rate_kbit = medium.configured_rate_kbit,
                              .is_metered = medium.is_metered,
                              .is_multipoint = medium.is_multipoint});
    // As in the daemon, a link on a subnet tries to broadcast whether or not the medium carries it.
    if (medium.type == MediumType::kShared && !medium.is_point_to_point) {
      settings.links.back().broadcast_endpoint = {get_broadcast_address(link.medium), kLinkPort};
      settings.links.back().subnets = {{make_address(10, kFirstMediumSubnet + link.medium, 0), 16}};
    }
    if (plan.certificate) settings.links.back().post_endpoints = list_post_endpoints(scenario, link.medium, node);
  }
  if (scenario.nodes[node].role == Role::kPost) settings.role = Role::kPost;
  if (plan.certificate) {
    settings.role = plan.certificate->member.role;
    settings.certificate = plan.certificate;
    settings.trust_store = std::make_shared<const TrustStore>(std::vector{make_authority(scenario)});
  }
  for (const NodeIndex peer : plan.peers) {
    if (plan.certificate || std::ranges::binary_search(unlisted_nodes, peer)) continue;
    settings.peers.push_back(make_peer_settings(topology, node, peer));
  }
  for (const IpAddress& group : plan.multicast_groups) settings.groups.push_back({group});
  return settings;
}

Duration draw_clock_offset(const Topology& topology, NodeIndex node, std::uint32_t start_count) {
  constexpr Duration kMinUptime = 10s;
  constexpr Duration kMaxUptime = 24h * 60;
  Random random(topology.scenario.seed, SeedDomain::kClock, {node, start_count});
  return kMinUptime + scale_duration(kMaxUptime, random.draw_uniform());
}

}  // namespace kestrel::lab
