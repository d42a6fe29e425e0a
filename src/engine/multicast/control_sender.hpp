// Sends subscriptions and grants within one rate for the node, because every pair of nodes exchanges them at a start.
#pragma once

#include "engine/node/peer.hpp"

namespace kestrel {

// The repeats of one message that has not been acknowledged.
struct ControlRetry {
  TimePoint due_time = kDistantPast;
  int attempt_count = 0;
  // Attempts alternate between two classes, because an overload of voice starves positions, and radios carry no voice.
  bool uses_voice_class = false;
  // The next attempt takes every live path, because an idle path counts as alive long after its link has failed.
  bool uses_all_paths = false;
};

class ControlSender {
 public:
  explicit ControlSender(NodeContext& node) : node_(node) {}

  // Sends what `encode` returns if `retry` is due, `peer` is reachable and the rate allows. Returns true if it did, and
  // advances `retry` to the next attempt.
  bool send_message(Peer& peer, Service service, ControlRetry& retry, const std::function<Bytes()>& encode);

 private:
  NodeContext& node_;
  Pacer pacer_{20'000, 200ms};
};

}  // namespace kestrel
