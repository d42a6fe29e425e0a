// Finds what valid configurations cannot do together. The findings are warnings, because each can be intended.
#pragma once

#include <map>

#include "config/config.hpp"

namespace kestrel {

class TopologyChecker {
 public:
  // `local_prefixes` are the subnets of this host's interfaces, if the configurations are for this host.
  explicit TopologyChecker(std::vector<IpPrefix> local_prefixes = {}) : local_prefixes_(std::move(local_prefixes)) {}

  // A peer whose configuration is not added may have any.
  void add_node(const Config& config, const Key& public_key);

  // Each is one line of the form "problem; remedy".
  [[nodiscard]] std::vector<std::string> list_warnings() const;
  // The part of them that is about broadcast addresses.
  [[nodiscard]] std::vector<std::string> list_endpoint_warnings() const;
  // Returns the peers that have no path in the added configurations, and whose own configuration was not added.
  [[nodiscard]] std::vector<std::string> list_unchecked_peers() const;

 private:
  // The lists hold indexes of nodes_.
  struct Node {
    std::string name;
    bool has_config = false;
    bool relays_traffic = true;
    bool has_certificate = false;
    bool accepts_any_certificate = false;
    std::vector<std::size_t> peers;
    std::vector<std::size_t> peers_with_paths;
  };

  struct LinkEndpoints {
    std::map<IpAddress, std::string> peer_names;
    std::vector<IpAddress> broadcast_addresses;  // The values of `broadcast`.
  };

  std::size_t find_or_add_node(const Key& public_key, const std::string& name);
  [[nodiscard]] bool is_broadcast_address(const IpAddress& address, const LinkEndpoints& link) const;

  std::vector<IpPrefix> local_prefixes_;
  std::vector<Node> nodes_;
  std::map<Key, std::size_t> indexes_by_key_;
  std::map<IpAddress, std::vector<std::size_t>> members_by_group_;
  std::map<std::string, LinkEndpoints> links_;
};

}  // namespace kestrel
