#include "lab/channel_arbiter.hpp"

#include <utility>

namespace kestrel::lab {

ChannelArbiter::ChannelArbiter(const MediumState& state, std::size_t node_count)
    : state_(state), members_(node_count), busy_nodes_(node_count) {
  update_ranges();
}

void ChannelArbiter::update_ranges() {
  for (const NodeIndex node : state_.get_spec().members) {
    NodeSet& covered_nodes = members_[node].covered_nodes = NodeSet(members_.size());
    covered_nodes.set(node);
    for (const NodeIndex other : state_.list_candidates(node)) {
      if (state_.is_in_range(node, other)) covered_nodes.set(other);
    }
  }
}

// No request passes the oldest one if they conflict, so that a node between two busy senders does not starve.
bool ChannelArbiter::try_start_turn(const Request& request) {
  Member& member = members_[request.node];
  if (member.covered_nodes.intersects(busy_nodes_)) return false;
  if (!requests_.empty() && member.covered_nodes.intersects(members_[requests_.front().node].covered_nodes)) {
    return false;
  }
  member.occupied_nodes = member.covered_nodes;
  busy_nodes_ |= member.occupied_nodes;
  request.start_turn();
  return true;
}

void ChannelArbiter::request_turn(NodeIndex node, std::function<void()> start_turn) {
  Request request{node, std::move(start_turn)};
  if (!try_start_turn(request)) requests_.push_back(std::move(request));
}

void ChannelArbiter::end_turn(NodeIndex node) {
  busy_nodes_ -= members_[node].occupied_nodes;
  for (Request& request : std::exchange(requests_, {})) request_turn(request.node, std::move(request.start_turn));
}

}  // namespace kestrel::lab
