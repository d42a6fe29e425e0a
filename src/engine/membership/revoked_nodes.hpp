// The nodes that this node knows to have lost its trust, and that the groups' link key must exclude. A policy lists
// only digests of keys, so it cannot name them. See journal/group-exclusion.md.
#pragma once

#include <set>

#include "engine/node/node_context.hpp"
#include "group/key_ring.hpp"

namespace kestrel {

// It keeps facts, and derives the exclusions from them and the current settings.
class RevokedNodes {
 public:
  explicit RevokedNodes(NodeContext& node) : node_(node) {}

  // For a peer that new settings have removed. `certificate` is null for a [[peer]]. Returns false if it is not
  // revoked.
  bool add_former_peer(const Member& member, std::shared_ptr<const Certificate> certificate);
  // Ignores a certificate that is not revoked. Its signature must have been checked.
  void add_certificate(std::shared_ptr<const Certificate> certificate);
  // Forgets the nodes that are trusted again, and has the driver store the disputed certificates.
  std::set<Exclusion> update_exclusions();

 private:
  struct Entry {
    Member member;
    std::shared_ptr<const Certificate> certificate;  // Null for a [[peer]].
  };

  [[nodiscard]] bool is_revoked(const Entry& entry) const;
  // True if the certificate's own authority is a foreign one and has not revoked it, so that its nodes still accept it.
  [[nodiscard]] bool is_disputed(const Entry& entry) const;
  bool add_entry(Entry entry);

  NodeContext& node_;
  std::vector<Entry> entries_;  // The oldest is first.
  std::vector<std::shared_ptr<const Certificate>> disputed_certificates_;
};

}  // namespace kestrel
