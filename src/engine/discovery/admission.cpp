#include "engine/discovery/admission.hpp"

#include <fmt/core.h>

#include "crypto/kdf.hpp"

namespace kestrel {
namespace {

// A check takes about 0.2 ms, in which the data plane reads no frame.
constexpr double kCheckRateHz = 500;
constexpr Duration kCheckCredit = 40ms;
constexpr std::size_t kMaxRefusalCount = 256;
// The driver's work for a change grows with the number of peers, so additions share one.
constexpr Duration kMinChangeInterval = 10ms;
// Also the time for which a refusal is remembered, since the clock or the number of peers may have caused it.
constexpr Duration kExpiryCheckInterval = 10s;

}  // namespace

Admission::Admission(DiscoveryContext& context, PeerHandler handle_peer)
    : context_(context),
      handle_peer_(std::move(handle_peer)),
      stranger_budget_(kCheckRateHz, kCheckCredit),
      peer_budget_(kCheckRateHz, kCheckCredit),
      post_timer_(context.node.timers, [this] { post_additions(); }),
      expiry_timer_(context.node.timers, [this] { remove_expired_peers(); }) {
  if (context.is_primary()) expiry_timer_.schedule(context.node.now + kExpiryCheckInterval);
}

Admission::Outcome Admission::submit_certificate(NodeTag tag, ByteView bytes, CertificateOrigin origin) {
  NodeContext& node = context_.node;
  if (const std::optional<PeerId> peer = node.directory.find_peer(tag)) {
    if (const auto known = context_.find_certificate(*peer); known && std::ranges::equal(known->bytes, bytes)) {
      handle_peer_(*peer, origin);
      return Outcome::kKnown;
    }
  }
  if (const auto pending = pending_origins_.find(tag); pending != pending_origins_.end()) {
    if (pending->second.hints.empty()) pending->second.hints = std::move(origin.hints);
    pending->second.requests_contact |= origin.requests_contact;
    return Outcome::kKnown;
  }
  const std::uint64_t hash = ByteReader(compute_digest({}, bytes)).read_integer(sizeof hash);
  if (refused_hashes_.contains(hash)) return Outcome::kRefused;
  if (!(origin.is_peer ? peer_budget_ : stranger_budget_).try_add_bytes(1, node.now)) return Outcome::kRateLimited;

  const TrustStore& trust_store = *node.settings.trust_store;
  Result<Certificate> certificate = trust_store.verify_signature(bytes);
  // The sender is at fault and not the certificate, which another sender may still present.
  if (certificate && make_node_tag(certificate->member.public_key) != tag) return Outcome::kRefused;
  if (certificate && trust_store.is_revoked(certificate->member)) {
    change_.additions.push_back(std::make_shared<const Certificate>(*certificate));
    post_timer_.schedule(std::max(node.now, post_time_ + kMinChangeInterval));
  }
  if (certificate) certificate = trust_store.check_certificate(std::move(*certificate), read_wall_time());
  const Result<> result =
      certificate.and_then([&](const Certificate& checked) { return context_.registry.check_addition(checked); });
  if (!result) {
    if (refused_hashes_.size() == kMaxRefusalCount) refused_hashes_.clear();
    refused_hashes_.insert(hash);
    if (logged_refusals_.size() == kMaxRefusalCount) logged_refusals_.clear();
    if (logged_refusals_.emplace(hash, result.error().message).second) {
      node.log_event(fmt::format("refused a certificate from {}: {}", origin.description, result.error().message));
    }
    // The earlier certificate would keep a peer that the authority has separated from this node.
    if (certificate && context_.registry.is_renewal(*certificate)) {
      change_.removals.push_back(certificate->member.public_key);
      change_.ends_trust = true;
      post_timer_.schedule(node.now);
    }
    return Outcome::kRefused;
  }
  const Member& member = certificate->member;
  // A [[peer]] table may have the new name already.
  const std::shared_ptr<const Certificate> previous = context_.registry.find_any_certificate(member.public_key);
  origin.changes_name = previous ? previous->member.name != member.name
                                 : node.directory.find_peer(member.name) != node.directory.find_peer(member.public_key);
  pending_origins_.emplace(tag, std::move(origin));
  change_.additions.push_back(std::make_shared<const Certificate>(std::move(*certificate)));
  post_timer_.schedule(std::max(node.now, post_time_ + kMinChangeInterval));
  return Outcome::kAccepted;
}

void Admission::handle_registry_change(const RegistryChange& change) {
  for (const std::shared_ptr<const Certificate>& certificate : change.additions) {
    // The driver restores those of the previous run without a check of the expiry.
    if (certificate->expiry_time && context_.is_primary() &&
        !is_pending(make_node_tag(certificate->member.public_key))) {
      expiry_timer_.schedule(context_.node.now);
    }
    const Key& key = certificate->member.public_key;
    const auto origin = pending_origins_.extract(make_node_tag(key));
    if (origin && (context_.registry.find_certificate(key) ||
                   (origin.mapped().changes_name && context_.registry.find_any_certificate(key)))) {
      handle_peer_(*context_.node.directory.find_peer(key), origin.mapped());
    }
  }
}

// A clock by which the node's own certificate has expired may be wrong, and must not cut it off from every peer.
std::optional<std::chrono::sys_seconds> Admission::read_wall_time() {
  if (const std::optional<Duration> offset = context_.node.output.read_wall_clock_offset()) wall_clock_offset_ = offset;
  if (!wall_clock_offset_) return std::nullopt;
  const std::chrono::sys_seconds time(
      std::chrono::floor<std::chrono::seconds>(context_.node.now.time_since_epoch() + *wall_clock_offset_));
  return time > context_.get_own_certificate().expiry_time.value_or(time) ? std::nullopt : std::optional(time);
}

void Admission::post_additions() {
  post_time_ = context_.node.now;
  context_.node.output.post_registry_change(std::exchange(change_, {}));
}

void Admission::remove_expired_peers() {
  expiry_timer_.schedule(context_.node.now + kExpiryCheckInterval);
  refused_hashes_.clear();
  const std::optional<std::chrono::sys_seconds> time = read_wall_time();
  RegistryChange change{.ends_trust = true};
  for (const auto& [key, certificate] : context_.registry.get_certificates()) {
    if (!time || *time <= certificate->expiry_time.value_or(*time)) continue;
    context_.node.log_event(fmt::format("peer {}: its certificate has expired", certificate->member.name));
    change.removals.push_back(key);
  }
  if (!change.removals.empty()) context_.node.output.post_registry_change(std::move(change));
}

}  // namespace kestrel
