// Verifies certificates within a CPU budget, and asks the driver to add them to the registry. Primary shard only.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "engine/discovery/discovery_context.hpp"

namespace kestrel {

// How a certificate arrived.
struct CertificateOrigin {
  std::string description;  // For the log.
  bool is_peer = false;     // It came on a session.
  std::vector<PathHint> hints;
  bool requests_contact = false;
  bool changes_name = false;  // Its key had another name here, or its name another key.
};

class Admission {
 public:
  enum class Outcome : std::uint8_t { kKnown, kAccepted, kRefused, kRateLimited };
  // Called for a certificate of a peer in the registry, at once or when it has been added.
  using PeerHandler = std::function<void(PeerId, const CertificateOrigin&)>;

  Admission(DiscoveryContext& context, PeerHandler handle_peer);

  // `tag` is what the sender says of the certificate's key.
  Outcome submit_certificate(NodeTag tag, ByteView bytes, CertificateOrigin origin);
  // True from the acceptance of a certificate until its addition.
  [[nodiscard]] bool is_pending(NodeTag tag) const { return pending_origins_.contains(tag); }
  void handle_registry_change(const RegistryChange& change);
  void handle_new_settings() { refused_hashes_.clear(); }

 private:
  std::optional<std::chrono::sys_seconds> read_wall_time();
  void post_additions();
  void remove_expired_peers();

  DiscoveryContext& context_;
  PeerHandler handle_peer_;
  // Count signature checks. Unknown senders cannot use up that of the peers.
  Pacer stranger_budget_;
  Pacer peer_budget_;
  absl::flat_hash_set<std::uint64_t> refused_hashes_;
  // A refused certificate is checked again and again, and is logged once for each reason.
  absl::flat_hash_set<std::pair<std::uint64_t, std::string>> logged_refusals_;
  absl::flat_hash_map<NodeTag, CertificateOrigin> pending_origins_;
  RegistryChange change_;  // Not yet posted.
  TimePoint post_time_ = kDistantPast;
  std::optional<Duration> wall_clock_offset_;
  Timer post_timer_;
  Timer expiry_timer_;
};

}  // namespace kestrel
