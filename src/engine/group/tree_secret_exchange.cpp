#include "engine/group/tree_secret_exchange.hpp"

namespace kestrel {
namespace {

constexpr Duration kMinRequestInterval = 200ms;
constexpr unsigned kMaxDoublingCount = 6;
constexpr Duration kRequestLifetime = 60s;  // After the last sign.

}  // namespace

const KeyPair& TreeSecretExchange::get_own_keys() {
  if (!own_keys_ || make_node_tag(own_keys_->get_public_key()) != state_.tag) {
    own_keys_.emplace(state_.node.settings.private_key);
  }
  return *own_keys_;
}

void TreeSecretExchange::send_message(const IpAddress& group, NodeTag receiver, Bytes sealed_grant) {
  const Bytes bytes = encode_secret_message({receiver, get_own_keys().get_public_key(), std::move(sealed_grant)});
  const StreamHeader header{TrafficClass::kPosition, StreamKind::kSecret, 0, state_.tag,
                            state_.sender_nonce,     hash_group(group)};
  send_packet_({header, next_sequence_++, kMaxPositionLevel, bytes}, group);
}

void TreeSecretExchange::record_missing_secret(GroupHash group, NodeTag holder, Duration delay) {
  NodeContext& node = state_.node;
  const std::vector<IpAddress> addresses = state_.secrets.list_groups(group);
  if (addresses.empty() || (!node.settings.certificate && !node.directory.find_peer(holder))) return;
  const auto draw_time = [&](Duration duration) {
    return node.now + scale_duration(duration, 1 + jitter_.draw_uniform());
  };
  Request& request = requests_[group];
  if (node.now - request.sign_time > kRequestLifetime) request = {.send_time = draw_time(delay)};
  request.sign_time = node.now;
  if (request.attempt_count == 0) request.send_time = std::min(request.send_time, node.now + 2 * delay);
  if (node.now < request.send_time) return;
  request.send_time = draw_time(kMinRequestInterval * (1 << std::min(request.attempt_count++, kMaxDoublingCount)));
  send_message(addresses.front(), holder, {});
}

bool TreeSecretExchange::handle_packet(const GroupPacket& packet) {
  NodeContext& node = state_.node;
  const std::optional<SecretMessage> message = decode_secret_message(packet.bytes);
  if (!message || make_node_tag(message->sender_key) != packet.stream.origin) {
    node.count_rejected_frame(FrameError::kMalformed);
    return false;
  }
  // With certificates, the sender of a packet on the trees holds the link key, so some node has admitted it.
  const bool is_trusted = node.settings.certificate || node.directory.find_peer(message->sender_key);
  if (message->receiver != state_.tag || !is_trusted) return false;
  if (message->sealed_grant.empty()) {
    for (const IpAddress& group : state_.secrets.list_groups(packet.stream.group)) {
      if (!agreement_budget_.try_add_bytes(1, node.now)) break;
      const SecretGrant grant{group, state_.secrets.get_version(group), state_.secrets.get_seed(group),
                              state_.secrets.get_send_seed(group)};
      if (std::optional<Bytes> sealed = seal_secret_grant(grant, get_own_keys(), message->sender_key, node.random)) {
        send_message(group, packet.stream.origin, std::move(*sealed));
      }
    }
    return false;
  }
  if (!requests_.contains(packet.stream.group) || !agreement_budget_.try_add_bytes(1, node.now)) return false;
  const std::optional<SecretGrant> grant =
      open_secret_grant(message->sealed_grant, get_own_keys(), message->sender_key);
  if (!grant) {
    node.count_rejected_frame(FrameError::kForged);
    return false;
  }
  const bool has_new_best = state_.secrets.add_secret(grant->group, grant->version, grant->best_seed, node.now);
  return state_.secrets.add_secret(grant->group, {}, grant->send_seed, node.now) || has_new_best;
}

}  // namespace kestrel
