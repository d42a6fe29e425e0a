// Writes the configuration of one node's daemon.
#pragma once

#include <filesystem>

#include "lab/topology.hpp"

namespace kestrel::lab::namespaces {

inline constexpr const char* kOverlayInterface = "kestrel0";

// The files of one node.
struct NodePaths {
  std::filesystem::path directory;         // Removed when the lab ends.
  std::filesystem::path output_directory;  // May be the same.

  [[nodiscard]] std::filesystem::path get_config_file() const { return output_directory / "kestrel.toml"; }
  [[nodiscard]] std::filesystem::path get_log_file() const { return output_directory / "kestreld.log"; }
  [[nodiscard]] std::filesystem::path get_control_socket() const { return directory / "kestrel.sock"; }
  [[nodiscard]] std::filesystem::path get_policy_file() const { return directory / "policy"; }
  [[nodiscard]] std::filesystem::path get_state_directory() const { return directory / "state"; }
  [[nodiscard]] std::filesystem::path get_serial_device(LinkIndex link) const {
    return directory / ("tty" + std::to_string(link));
  }
};

// The link's own name if the kernel accepts it, and otherwise a numbered one.
std::string get_interface_name(const NodePlan& node, LinkIndex link);

void write_policy_file(const NodePaths& paths, ByteView policy);

// Writes the private key, any certificate, and the configuration file, which ends with `extra_config`. The peers leave
// out `unlisted_nodes`.
void write_node_config(const Topology& topology, NodeIndex node, const NodePaths& paths,
                       const std::optional<Endpoint>& dashboard, std::string_view extra_config,
                       const NodeList& unlisted_nodes);

}  // namespace kestrel::lab::namespaces
