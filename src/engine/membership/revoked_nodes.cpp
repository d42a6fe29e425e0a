#include "engine/membership/revoked_nodes.hpp"

#include <fmt/core.h>

#include "engine/discovery/discovery_message.hpp"

namespace kestrel {
namespace {

// Beyond this count, the oldest entry that is not disputed is forgotten. Its node has long had no valid key.
constexpr std::size_t kMaxEntryCount = 256;

}  // namespace

// Without a certificate, the removal of a [[peer]] is the only revocation. With one, it may only end a direct relation.
bool RevokedNodes::is_revoked(const Entry& entry) const {
  const EngineSettings& settings = node_.settings;
  if (node_.directory.find_peer(entry.member.public_key)) return false;
  if (!settings.certificate) return !entry.certificate;
  if (!entry.certificate) return settings.trust_store->is_revoked(entry.member);
  if (entry.member.public_key == settings.certificate->member.public_key) return false;
  const Result<Certificate> certificate = settings.trust_store->apply_limits(*entry.certificate);
  return certificate && settings.trust_store->is_revoked(certificate->member);
}

bool RevokedNodes::is_disputed(const Entry& entry) const {
  const EngineSettings& settings = node_.settings;
  return entry.certificate && entry.certificate->authority_id != settings.certificate->authority_id &&
         !settings.trust_store->lists_key(entry.certificate->authority_id, entry.member.public_key);
}

bool RevokedNodes::add_entry(Entry entry) {
  if (!is_revoked(entry)) return false;
  const auto is_same_node = [&](const Entry& other) { return other.member.public_key == entry.member.public_key; };
  const auto known = std::ranges::find_if(entries_, is_same_node);
  if (known == entries_.end()) {
    entries_.push_back(std::move(entry));
  } else if (!known->certificate) {
    *known = std::move(entry);
  }
  return true;
}

bool RevokedNodes::add_former_peer(const Member& member, std::shared_ptr<const Certificate> certificate) {
  return add_entry({member, std::move(certificate)});
}

void RevokedNodes::add_certificate(std::shared_ptr<const Certificate> certificate) {
  add_entry({certificate->member, std::move(certificate)});
}

std::set<Exclusion> RevokedNodes::update_exclusions() {
  const EngineSettings& settings = node_.settings;
  std::erase_if(entries_, [this](const Entry& entry) { return !is_revoked(entry); });
  while (entries_.size() > kMaxEntryCount) {
    const auto oldest = std::ranges::find_if(entries_, [this](const Entry& entry) { return !is_disputed(entry); });
    entries_.erase(oldest == entries_.end() ? entries_.begin() : oldest);
  }
  const KeyId own_id = settings.certificate ? settings.certificate->authority_id : KeyId{};
  std::set<Exclusion> exclusions;
  std::vector<std::shared_ptr<const Certificate>> disputed_certificates;
  for (const Entry& entry : entries_) {
    // A key may have certificates of two authorities, and the revocation of the foreign one leaves the other valid.
    const Key& key = entry.member.public_key;
    const bool is_own_decision = !entry.certificate || settings.trust_store->lists_key(own_id, key);
    exclusions.insert(
        {make_node_tag(key), make_authority_tag(is_own_decision ? own_id : entry.certificate->authority_id)});
    if (is_disputed(entry)) disputed_certificates.push_back(entry.certificate);
  }
  if (!disputed_certificates.empty()) exclusions.insert({kForeignNodes, make_authority_tag(own_id)});
  if (disputed_certificates != disputed_certificates_ && node_.shards.index == kPrimaryShard) {
    disputed_certificates_ = std::move(disputed_certificates);
    node_.output.record_disputed_certificates(disputed_certificates_);
    node_.log_event(
        disputed_certificates_.empty()
            ? "other authorities' nodes get the groups' link key again"
            : fmt::format("other authorities' nodes do not get the groups' link key until the authority of {} "
                          "has revoked it too",
                          disputed_certificates_.front()->member.name));
  }
  return exclusions;
}

}  // namespace kestrel
