// The certificates of the node's peers. See journal/admission.md.
#pragma once

#include <map>

#include "engine/engine.hpp"

namespace kestrel {

PeerSettings make_certified_peer_settings(const Certificate& certificate, const Certificate& own_certificate);

// Shards that get the same sequence of settings and changes hold the same certificates, so no method reads a clock.
class PeerRegistry {
 public:
  // `settings` is the node's own copy. The registry keeps its certified peers in `settings.peers`, after the others.
  explicit PeerRegistry(EngineSettings& settings) : settings_(settings) {}

  // Call after `settings` was replaced. Removes each certificate that the new settings do not accept.
  void handle_new_settings();
  // Skips the additions that check_addition refuses. Returns true if it has only appended to `settings.peers`.
  bool apply_change(const RegistryChange& change);

  // Fails with the reason for which `certificate`, whose signature is valid, cannot be added.
  [[nodiscard]] Result<> check_addition(const Certificate& certificate) const;
  // True if the registry has an earlier certificate of the same authority for the key of `certificate`.
  [[nodiscard]] bool is_renewal(const Certificate& certificate) const;
  // Returns null for a [[peer]] and for an unknown key.
  [[nodiscard]] std::shared_ptr<const Certificate> find_certificate(const Key& public_key) const;
  // Also finds that of a [[peer]], which the node keeps only to pass it on.
  [[nodiscard]] std::shared_ptr<const Certificate> find_any_certificate(const Key& public_key) const;
  [[nodiscard]] const std::map<Key, std::shared_ptr<const Certificate>>& get_certificates() const {
    return certificates_;
  }

 private:
  [[nodiscard]] bool is_preferred(const Certificate& certificate, const Certificate& other) const;
  // Returns true if it has replaced another certificate.
  bool add_certificate(std::shared_ptr<const Certificate> certificate);
  bool remove_certificate(const Key& public_key);

  EngineSettings& settings_;
  std::map<Key, std::shared_ptr<const Certificate>> certificates_;
  // Has every [[peer]], with null until it has shown a certificate.
  std::map<Key, std::shared_ptr<const Certificate>> configured_certificates_;
  // Of every peer.
  std::map<std::string, Key, std::less<>> keys_by_name_;
  std::map<Key, std::string> names_by_key_;
};

}  // namespace kestrel
