#include "config/topology_checker.hpp"

#include <fmt/format.h>

#include <boost/dynamic_bitset.hpp>

#include "engine/relay/relay_message.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMaxListedCount = 4;

using NodeSet = boost::dynamic_bitset<>;

// Counts the instances of one problem, and names the first few.
class InstanceList {
 public:
  template <typename... Arguments>
  void add_instance(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (count_++ < kMaxListedCount) texts_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  [[nodiscard]] bool is_full() const { return count_ >= kMaxListedCount; }
  void add_unnamed_instances(std::size_t count) { count_ += count; }

  void append_warning(std::string_view problem, std::string_view remedy, std::vector<std::string>& warnings) const {
    if (count_ == 0) return;
    const std::string remainder = count_ > texts_.size() ? fmt::format(", and {} more", count_ - texts_.size()) : "";
    warnings.push_back(fmt::format("{}: {}{}; {}", problem, fmt::join(texts_, ", "), remainder, remedy));
  }

 private:
  std::size_t count_ = 0;
  std::vector<std::string> texts_;
};

// Requires an IPv4 address.
bool is_last_address(const IpAddress& address, std::uint8_t prefix_length) {
  const std::uint64_t host_mask = (std::uint64_t{1} << (32 - prefix_length)) - 1;
  return (ByteReader(address.get_bytes()).read_integer(4) & host_mask) == host_mask;
}

// Returns the nodes to which `origin` has a path or a route.
NodeSet list_reachable_nodes(std::size_t origin, const NodeSet& relays, const std::vector<NodeSet>& neighbors) {
  NodeSet nodes = neighbors[origin];
  NodeSet used_relays(nodes.size());
  for (std::size_t relay_count = 0; relay_count < kMaxRelayCount; ++relay_count) {
    const NodeSet new_relays = (nodes & relays) - used_relays;
    used_relays |= new_relays;
    for (std::size_t relay = new_relays.find_first(); relay != NodeSet::npos; relay = new_relays.find_next(relay)) {
      nodes |= neighbors[relay];
    }
  }
  return nodes;
}

}  // namespace

std::size_t TopologyChecker::find_or_add_node(const Key& public_key, const std::string& name) {
  const auto [entry, is_new] = indexes_by_key_.try_emplace(public_key, nodes_.size());
  if (is_new) nodes_.push_back({name});
  return entry->second;
}

void TopologyChecker::add_node(const Config& config, const Key& public_key) {
  const EngineSettings& engine = config.engine;
  const std::size_t index = find_or_add_node(public_key, engine.name);
  if (nodes_[index].has_config) return;  // A spare has the key of the node that it replaces.
  Node node{engine.name, true, engine.relays_traffic, engine.certificate.has_value(),
            engine.certificate && engine.certificate->peer_patterns.empty()};
  for (const PeerSettings& peer : engine.peers) {
    node.peers.push_back(find_or_add_node(peer.public_key, peer.name));
    if (!peer.paths.empty()) node.peers_with_paths.push_back(node.peers.back());
    for (const PathSettings& path : peer.paths) {
      if (path.endpoint) links_[path.link_name].peer_names.try_emplace(path.endpoint->address, peer.name);
    }
  }
  nodes_[index] = std::move(node);
  for (const GroupSettings& group : engine.groups) members_by_group_[group.address].push_back(index);
  for (const LinkSettings& link : engine.links) {
    if (link.broadcast_endpoint) links_[link.name].broadcast_addresses.push_back(link.broadcast_endpoint->address);
  }
}

// Without the subnet, it is taken to be the smallest one of at least 256 addresses that holds the link's endpoints.
bool TopologyChecker::is_broadcast_address(const IpAddress& address, const LinkEndpoints& link) const {
  if (address.is_multicast() || std::ranges::count(link.broadcast_addresses, address) > 0) return true;
  if (address.is_ipv6) return false;
  for (const IpPrefix& prefix : local_prefixes_) {
    if (prefix.contains_address(address)) return prefix.length <= 30 && is_last_address(address, prefix.length);
  }
  IpPrefix subnet{address, 24};
  if (!is_last_address(address, subnet.length)) return false;
  for (const auto& [other, name] : link.peer_names) {
    while (IpPrefix{address, 16}.contains_address(other) && !subnet.contains_address(other)) --subnet.length;
  }
  return is_last_address(address, subnet.length);
}

std::vector<std::string> TopologyChecker::list_endpoint_warnings() const {
  InstanceList endpoints;
  for (const auto& [link_name, link] : links_) {
    for (const auto& [address, peer_name] : link.peer_names) {
      if (!is_broadcast_address(address, link)) continue;
      endpoints.add_instance("{} of {} on {}", format_address(address), peer_name, link_name);
    }
  }
  std::vector<std::string> warnings;
  endpoints.append_warning("an endpoint seems to be a broadcast or multicast address",
                           "every host on the link would get that peer's traffic, so write the peer's own address",
                           warnings);
  return warnings;
}

std::vector<std::string> TopologyChecker::list_unchecked_peers() const {
  std::vector<std::string> names;
  std::vector<bool> has_path(nodes_.size());
  for (const Node& node : nodes_) {
    for (const std::size_t peer : node.peers_with_paths) has_path[peer] = true;
  }
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    if (!nodes_[index].has_config && !has_path[index]) names.push_back(nodes_[index].name);
  }
  return names;
}

std::vector<std::string> TopologyChecker::list_warnings() const {
  const std::size_t node_count = nodes_.size();
  std::vector<NodeSet> peers(node_count, NodeSet(node_count));
  std::vector<NodeSet> neighbors = peers;
  NodeSet relays(node_count);
  NodeSet certified = relays;
  NodeSet unrestricted = relays;
  for (std::size_t index = 0; index < node_count; ++index) {
    relays[index] = nodes_[index].relays_traffic;
    certified[index] = nodes_[index].has_certificate;
    unrestricted[index] = nodes_[index].accepts_any_certificate;
    for (const std::size_t peer : nodes_[index].peers) peers[index].set(peer);
  }
  for (std::size_t index = certified.find_first(); index != NodeSet::npos; index = certified.find_next(index)) {
    peers[index] |= unrestricted[index] ? certified : unrestricted;
  }
  const auto accepts = [&](std::size_t index, std::size_t peer) {
    return !nodes_[index].has_config || peers[index][peer];
  };
  // One path is enough, because the other end learns it. An unknown configuration may have one.
  for (std::size_t index = 0; index < node_count; ++index) {
    const auto connect = [&](std::size_t peer) { neighbors[index][peer] = neighbors[peer][index] = true; };
    for (const std::size_t peer : nodes_[index].peers_with_paths) {
      if (accepts(peer, index)) connect(peer);
    }
    for (const std::size_t peer : nodes_[index].peers) {
      if (!nodes_[peer].has_config) connect(peer);
    }
  }

  InstanceList one_sided_pairs;
  InstanceList unreachable_pairs;
  InstanceList relayed_pairs;
  for (std::size_t index = 0; index < node_count; ++index) {
    const std::string& name = nodes_[index].name;
    std::optional<NodeSet> reachable_nodes;
    for (const std::size_t peer : nodes_[index].peers) {
      if (!accepts(peer, index)) {
        one_sided_pairs.add_instance("{} lacks {}", nodes_[peer].name, name);
      } else if (index < peer && !neighbors[index][peer]) {
        if (!reachable_nodes) reachable_nodes = list_reachable_nodes(index, relays, neighbors);
        const bool has_route = (*reachable_nodes)[peer];
        (has_route ? relayed_pairs : unreachable_pairs).add_instance("{} and {}", name, nodes_[peer].name);
      }
    }
  }
  std::vector<std::string> warnings = list_endpoint_warnings();
  one_sided_pairs.append_warning("only one of two nodes has the other's key", "add the [[peer]] table", warnings);
  const std::string path_remedy =
      fmt::format("give one of the two an endpoint on a link that both have{}",
                  certified.any() ? ", unless they discover each other on one that can broadcast" : "");
  unreachable_pairs.append_warning("peers cannot reach each other", path_remedy, warnings);
  relayed_pairs.append_warning("peers reach each other only through a relay", path_remedy, warnings);

  for (const auto& [group, members] : members_by_group_) {
    InstanceList pairs;
    NodeSet later_members(node_count);
    for (const std::size_t member : members) later_members.set(member);
    for (const std::size_t member : members) {
      NodeSet others = later_members.reset(member) - peers[member];
      // A certificate identifies a sender that is not a peer.
      if (certified[member]) others -= certified;
      std::size_t count = others.count();
      for (std::size_t other = others.find_first(); count > 0 && !pairs.is_full(); other = others.find_next(other)) {
        pairs.add_instance("{} and {}", nodes_[member].name, nodes_[other].name);
        --count;
      }
      pairs.add_unnamed_instances(count);
    }
    pairs.append_warning(
        fmt::format("members of the group {} are not peers, so they do not hear each other", format_address(group)),
        "make them peers", warnings);
  }
  return warnings;
}

}  // namespace kestrel
