// What follows from a scenario and its seed: addresses, links, peers, keys, clocks and streams.
#pragma once

#include "lab/scenario.hpp"

namespace kestrel::lab {

using StreamIndex = std::uint32_t;  // Into Topology::streams.
using LinkIndex = std::uint32_t;    // Into NodePlan::links, and equally into the node's EngineSettings::links.

inline constexpr std::uint16_t kLinkPort = 7470;
inline constexpr std::uint8_t kSubnetPrefixLength = 16;  // Of the overlay and of each IP medium.

struct LinkPlan {
  std::string name;  // The medium's name. A serial hub has one link "MEDIUM-MEMBER" for each member.
  MediumIndex medium = 0;
  bool is_serial = false;
  IpAddress address;                     // Of the interface. Unset on a serial link.
  std::optional<NodeIndex> serial_peer;  // Set on a point-to-point serial link.
};

struct NodePlan {
  IpAddress overlay_address;
  Key private_key{};
  Key public_key{};
  std::optional<Certificate> certificate;
  std::vector<LinkPlan> links;
  NodeList peers;
  std::vector<IpAddress> anycast_addresses;  // Further addresses of this host, which other nodes serve too.
  std::vector<IpAddress> multicast_groups;
  double drift_ppm = 0;
  Duration wall_clock_error{};
};

// One sender's part of a flow. Its ports are unique in the scenario.
struct Stream {
  StreamIndex index = 0;
  std::size_t flow_index = 0;
  TrafficClass traffic_class = TrafficClass::kCommand;
  NodeIndex source = 0;
  NodeList destinations;  // One node, unless the flow is multicast or anycast.
  // Overlay endpoints, or those on FlowSpec::bypass_medium. Unused by bulk.
  Endpoint source_endpoint;
  Endpoint destination_endpoint;
  std::string bulk_addressee;  // The name of a peer or of the role.
  std::string bulk_stream_name;
  double rate_factor = 1;  // From FlowSpec::zipf.
  std::optional<StreamIndex> fallback_index;
};

struct Topology {
  Scenario scenario;
  std::vector<NodePlan> nodes;
  std::vector<Stream> streams;

  // The link of `node` on `medium` that leads to `peer`.
  [[nodiscard]] std::optional<LinkIndex> find_link(NodeIndex node, MediumIndex medium, NodeIndex peer) const;
  // The stream whose source or destination port is `port`, or null.
  [[nodiscard]] const Stream* find_stream(std::uint16_t port) const;
  // "drone-1 > post-1"
  [[nodiscard]] std::string format_pair(NodeIndex source, NodeIndex destination) const;
};

// Host `node` + 1 of 10.(100 + `medium`).0.0/16.
IpAddress get_link_address(MediumIndex medium, NodeIndex node);
IpAddress get_broadcast_address(MediumIndex medium);
// The address of a node behind carrier NAT after `rebind_count` rebindings. It lies in the medium's subnet.
IpAddress get_public_address(MediumIndex medium, NodeIndex node, std::uint32_t rebind_count);
// The inverse of get_link_address and get_public_address. The result may exceed the number of nodes.
NodeIndex get_address_owner(const IpAddress& address);

// Each node also has an IPv6 overlay address: fd99::/64, ending in the bytes of its IPv4 address.
IpAddress get_ipv6_address(const NodePlan& node);

Topology build_topology(Scenario scenario);

// The rules put each stream in its class by destination port. `unlisted_nodes` are left out of the peers. A node
// with a certificate has no peer, and knows the posts' endpoints on the media that carry no broadcast.
EngineSettings make_engine_settings(const Topology& topology, NodeIndex node, const NodeList& unlisted_nodes = {});

// The reading of the node's monotonic clock when its daemon starts for the time numbered `start_count`.
Duration draw_clock_offset(const Topology& topology, NodeIndex node, std::uint32_t start_count);

}  // namespace kestrel::lab
