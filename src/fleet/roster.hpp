// The fleet's members, as an operator signed them. config/roster.hpp reads and applies it; docs/fleet.md describes it.
#pragma once

#include <algorithm>
#include <bitset>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "traffic/rule.hpp"

namespace kestrel {

inline constexpr std::size_t kMaxRosterNodeCount = 2048;
inline constexpr std::size_t kMaxRosterSize = std::size_t{2} << 20;

// In the directory that get_fleet_directory returns.
inline constexpr std::string_view kRosterFileName = "roster.toml";
inline constexpr std::string_view kRevokedKeysFileName = "revoked.keys";

// A link on which other nodes can start a path to a node.
struct RosterLink {
  std::string name;
  bool is_serial = false;
  std::optional<Endpoint> endpoint;  // Absent on a serial link, and for a DNS name.
  std::string host;                  // The DNS name, or empty.
  std::uint16_t host_port = 0;
};

struct RosterNode {
  std::string name;
  Key public_key{};
  std::vector<IpPrefix> allowed_ips;
  std::vector<RosterLink> links;
  std::bitset<kMaxRosterNodeCount> listed_peers;  // By index in Roster::nodes.
  bool is_pilot = false;                          // May send to other nodes' command_ports.
  bool is_operator = false;                       // May set video priorities.
  std::vector<PortRange> command_ports;
  Key signing_key{};  // Of an operator.
};

struct Roster {
  std::string text;  // The signed file, with LF line ends.
  std::uint64_t version = 0;
  Key operator_key{};
  Key agreement_key{};
  std::set<Key> revoked_keys;
  std::vector<RosterNode> nodes;

  [[nodiscard]] const RosterNode* find_node(const Key& public_key) const {
    const auto node = std::ranges::find(nodes, public_key, &RosterNode::public_key);
    return node == nodes.end() ? nullptr : &*node;
  }

  [[nodiscard]] const RosterNode* find_node(std::string_view name) const {
    const auto node = std::ranges::find(nodes, name, &RosterNode::name);
    return node == nodes.end() ? nullptr : &*node;
  }

  // Two nodes are peers if either lists the other. Both must be elements of `nodes`.
  [[nodiscard]] bool are_peers(const RosterNode& left, const RosterNode& right) const {
    return &left != &right && (left.listed_peers[&right - nodes.data()] || right.listed_peers[&left - nodes.data()]);
  }
};

}  // namespace kestrel
