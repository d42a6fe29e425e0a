// Asks a member without a session for a group's secret along the trees, and answers such requests.
//
// Two members need not be peers, and a session over several hops takes far longer than a packet's deadline.
#pragma once

#include "engine/group/group_state.hpp"
#include "group/secret_message.hpp"

namespace kestrel {

class TreeSecretExchange {
 public:
  using PacketSender = std::function<void(const GroupPacket& packet, const IpAddress& group)>;

  TreeSecretExchange(GroupState& state, PacketSender send_packet)
      : state_(state), send_packet_(std::move(send_packet)) {}

  // Call for each sign that `holder` has a secret of `group` which this node lacks. Requests start once the signs have
  // lasted for one to two times `delay`, in which a session may bring the secret.
  void record_missing_secret(GroupHash group, NodeTag holder, Duration delay);
  // A secret has arrived, in either way.
  void handle_new_secret() { requests_.clear(); }
  // `packet` has the kind kSecret. Returns true if it has brought a new secret.
  bool handle_packet(const GroupPacket& packet);

 private:
  struct Request {
    TimePoint sign_time = kDistantPast;
    TimePoint send_time;  // The earliest for the next attempt.
    unsigned attempt_count = 0;
  };

  const KeyPair& get_own_keys();
  void send_message(const IpAddress& group, NodeTag receiver, Bytes sealed_grant);

  GroupState& state_;
  PacketSender send_packet_;
  SeededRandom jitter_{state_.sender_nonce};
  std::optional<KeyPair> own_keys_;
  std::map<GroupHash, Request> requests_;
  std::uint64_t next_sequence_ = 0;
  Pacer agreement_budget_{100, 1s};  // Counts key agreements.
};

}  // namespace kestrel
