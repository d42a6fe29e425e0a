// The packet filter that keeps overlay addresses off the links. It outlives the daemon. docs/security.md has its rules.
#pragma once

#include "config/config.hpp"
#include "platform/nftables_socket.hpp"

namespace kestrel {

class OverlayFilter {
 public:
  OverlayFilter() : socket_(NftablesSocket::open_socket()) {}

  // Readable after a change to the host's firewall. Negative if the kernel has no netfilter.
  [[nodiscard]] int get_descriptor() const { return socket_ ? socket_->get_descriptor() : -1; }
  void discard_notifications() { socket_->discard_notifications(); }

  // Must be repeated after each change of the configuration, of the host's routes or of its firewall.
  Result<> update_rules(const Config& config);

  // Returns the packets between a link's hosts and the overlay that were dropped since the last call or change.
  std::uint64_t take_drop_count();

  // Removes the filters of the tunnel interfaces that no longer exist.
  Result<> remove_unused_filters();

 private:
  Result<NftablesSocket> socket_;
  FilterTable table_;  // As last written.
};

}  // namespace kestrel
