// Decides which members of a shared medium with spatial reuse transmit at the same time: those of which no node hears
// two. There are no collisions.
#pragma once

#include <functional>

#include "lab/medium_state.hpp"
#include "lab/node_set.hpp"

namespace kestrel::lab {

class ChannelArbiter {
 public:
  ChannelArbiter(const MediumState& state, std::size_t node_count);

  // Call after each change of who hears whom. A turn in progress keeps the nodes that it began with.
  void update_ranges();
  // Calls `start_turn`, now or later. `node` has no other request, and no turn in progress.
  void request_turn(NodeIndex node, std::function<void()> start_turn);
  void end_turn(NodeIndex node);

 private:
  struct Request {
    NodeIndex node;
    std::function<void()> start_turn;
  };
  struct Member {
    NodeSet covered_nodes;   // The member, and those that hear it.
    NodeSet occupied_nodes;  // By its turn in progress.
  };

  bool try_start_turn(const Request& request);

  const MediumState& state_;
  std::vector<Member> members_;  // By node.
  NodeSet busy_nodes_;
  std::vector<Request> requests_;  // The oldest first.
};

}  // namespace kestrel::lab
