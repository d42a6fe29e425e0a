#include "routing/group_tree.hpp"

namespace kestrel {
namespace {

constexpr Duration kGatewayTimeout = 2s;
// For news of a gateway over another route, after the loss of the parent.
constexpr Duration kWithdrawalDelay = 400ms;
// Longer than any neighbor's outdated beacon is kept.
constexpr Duration kGatewayMemory = 120s;
constexpr std::size_t kMaxKnownGatewayCount = 4096;

// For each session of a route, so that the two trees do not depend on each other's roots.
constexpr Duration kSessionCost = 50ms;
// It is not announced, because the mesh would elect another gateway at each fade.
constexpr Duration kSuspectCost = 2s;
constexpr Duration kStableDuration = 3s;
constexpr Duration kMaxCandidacyDelay = 600ms;
constexpr Duration kTrialDuration = 1500ms;
// For a parent that is not the gateway of its mesh.
constexpr Duration kMeshCrossingCost = 20ms;
constexpr Duration kReviewInterval = 1500ms;
// The scores of mesh parents are in hops.
constexpr double kNewForwarderPenalty = 2;
constexpr double kSharedParentPenalty = 2.5;
// Below kLeafDepthWeight, so that a forwarder whose leaves all hear its parent loses them.
constexpr double kParentHysteresis = 0.2;
// A hop more delays only the leaf itself.
constexpr double kLeafDepthWeight = 0.25;

// The second tree accepts this much more delay for another gateway or session parent than that of the first.
constexpr Duration kDiversityCost = 120ms;

Duration add_hysteresis(Duration cost) { return cost + cost / 4 + 10ms; }

}  // namespace

bool GroupTree::has_better_root(const Uplink& first, const Uplink& second) const {
  if (first.root_rank != second.root_rank) return first.root_rank > second.root_rank;
  if (first.get_root() == second.get_root()) return false;
  if (first.root_rank == RootRank::kPost && is_post_(first.get_root()) != is_post_(second.get_root())) {
    return is_post_(first.get_root());
  }
  return index_ == 0 ? first.get_root() < second.get_root() : first.get_root() > second.get_root();
}

bool GroupTree::is_better(const Uplink& first, const Uplink& second) const {
  if (has_better_root(first, second) || has_better_root(second, first)) return has_better_root(first, second);
  if (first.cost != second.cost) return first.cost < second.cost;
  return index_ == 0 ? first.gateways.back() < second.gateways.back() : first.gateways.back() > second.gateways.back();
}

bool GroupTree::is_better(const SessionChoice& first, const SessionChoice& second) const {
  return has_better_root(first.uplink, second.uplink) ||
         (!has_better_root(second.uplink, first.uplink) && first.score < second.score);
}

bool GroupTree::handle_beacon(const MeshNeighbor& neighbor, TimePoint now) {
  const TreePosition& position = neighbor.beacon->positions[index_];
  if (gateways_.size() >= kMaxKnownGatewayCount && !gateways_.contains(position.gateway)) return false;
  const auto [entry, is_new] = gateways_.try_emplace(position.gateway);
  Gateway& gateway = entry->second;
  const bool is_own_gateway = position.gateway == position_.gateway;
  if (is_new || position.sequence > gateway.sequence) {
    gateway = {position.uplink, position.sequence, now};
    if (is_own_gateway && position_.depth > 0) position_.sequence = position.sequence;
  }
  if (is_own_gateway) return position_.depth > 0 && gateway.uplink != position_.uplink;
  const bool is_better_offer = neighbor.is_usable() && neighbor.beacon->relays_traffic &&
                               now - gateway.progress_time <= kGatewayTimeout &&
                               is_better(gateway.uplink, position_.uplink);
  has_better_offer_ |= is_better_offer;
  return is_better_offer;
}

// Other neighbors still announce the gateway, and would otherwise lead to it until its timeout.
void GroupTree::withdraw_lost_gateway(const TreeInputs& inputs, TimePoint now) {
  const auto gateway = gateways_.find(position_.gateway);
  if (gateway == gateways_.end() || std::ranges::count(inputs.meshes, parent_mesh_) == 0) return;
  const MeshNeighbor* parent = find_parent(*parent_mesh_);
  if (parent != nullptr && parent->is_usable() ? parent->beacon->positions[index_].gateway != position_.gateway
                                               : position_.depth == 1) {
    gateway->second.progress_time = std::min(gateway->second.progress_time, now - kGatewayTimeout + kWithdrawalDelay);
  }
}

GroupTree::MeshChoice GroupTree::select_mesh_parent(const TreeInputs& inputs, const GroupTree* first_tree,
                                                    TimePoint now) const {
  MeshNeighbor* current = std::ranges::count(inputs.meshes, parent_mesh_) > 0 ? find_parent(*parent_mesh_) : nullptr;
  const bool has_parent =
      current != nullptr && current->is_usable() && current->beacon->positions[index_].depth < position_.depth;
  if (has_parent && now < review_time_ && !has_better_offer_) {
    const TreePosition& position = current->beacon->positions[index_];
    const auto entry = gateways_.find(position.gateway);
    if (position.gateway == position_.gateway && entry != gateways_.end() && current->beacon->relays_traffic &&
        entry->second.uplink == position_.uplink && now - entry->second.progress_time <= kGatewayTimeout) {
      return {*std::ranges::find(inputs.meshes, parent_mesh_), current, &entry->second.uplink};
    }
  }
  // Neighbors that all changed their parents at once would each act on the others' outdated choices.
  const double hysteresis = has_parent && now < review_time_ ? 2 * kMaxMeshDepth : kParentHysteresis;
  MeshChoice best;
  for (MeshNeighbors* mesh : inputs.meshes) {
    const MeshNeighbor* parent = find_parent(*mesh);
    const MeshNeighbor* other_parent = first_tree != nullptr ? first_tree->find_parent(*mesh) : nullptr;
    for (const auto& [instance, neighbor] : mesh->get_table()) {
      if (!neighbor->is_usable() || !neighbor->beacon->relays_traffic) continue;
      const TreePosition& position = neighbor->beacon->positions[index_];
      const auto entry = gateways_.find(position.gateway);
      if (entry == gateways_.end() || position.parent == inputs.instance || position.depth >= kMaxMeshDepth) continue;
      const Gateway& gateway = entry->second;
      if (now - gateway.progress_time > kGatewayTimeout || gateway.uplink.contains_node(inputs.tag)) {
        continue;
      }
      // A node that is no nearer to the gateway may be a descendant.
      if (has_children_ && has_parent && position.gateway == position_.gateway && neighbor.get() != parent &&
          position.depth >= position_.depth) {
        continue;
      }
      // The loss of a gateway of both trees needs an election anyway.
      const bool is_shared = neighbor.get() == other_parent && (position.depth > 0 || first_tree->position_.depth > 1);
      const double other_child_count = std::max(0.0, neighbor->beacon->child_count - (neighbor->is_parent ? 1.0 : 0));
      const double score = position.depth * (has_children_ ? 1 : kLeafDepthWeight) +
                           kNewForwarderPenalty / (1 + other_child_count) + (is_shared ? kSharedParentPenalty : 0) -
                           (neighbor.get() == parent ? hysteresis : 0);
      if (best.neighbor == nullptr || is_better(gateway.uplink, *best.uplink) ||
          (!is_better(*best.uplink, gateway.uplink) && score < best.score)) {
        best = {mesh, neighbor.get(), &gateway.uplink, score};
      }
    }
  }
  return best;
}

// The first neighbor to announce another gateway is often a leaf. The forwarders follow within a few beacons.
GroupTree::MeshChoice GroupTree::defer_change(const TreeInputs& inputs, const MeshChoice& choice, TimePoint now) {
  const auto mesh = std::ranges::find(inputs.meshes, parent_mesh_);
  MeshNeighbor* current = mesh != inputs.meshes.end() ? find_parent(**mesh) : nullptr;
  const TimePoint change_time = std::exchange(change_time_, kNever);
  if (current == nullptr || !current->is_usable() || choice.neighbor == nullptr || choice.neighbor == current) {
    return choice;
  }
  const TreePosition& offer = choice.neighbor->beacon->positions[index_];
  const TreePosition& position = current->beacon->positions[index_];
  const auto gateway = gateways_.find(position.gateway);
  if (offer.gateway == position.gateway || offer.depth == 0 || choice.neighbor->beacon->child_count > 0 ||
      now >= change_time || gateway == gateways_.end() || position.parent == inputs.instance ||
      position.depth >= kMaxMeshDepth || gateway->second.uplink.contains_node(inputs.tag)) {
    return choice;
  }
  change_time_ = std::min(change_time, now + (has_children_ ? 1 : 2) * kForwarderBeaconInterval);
  return {*mesh, current, &gateway->second.uplink};
}

GroupTree::SessionChoice GroupTree::select_session_parent(const TreeInputs& inputs, const GroupTree* first_tree,
                                                          RootRank root_rank, bool needs_confirmation,
                                                          TimePoint now) const {
  const std::optional<NodeTag> other_parent = first_tree != nullptr ? first_tree->session_parent_ : std::nullopt;
  // The second tree must keep its gateway while the first one tries others.
  const bool is_first_gateway =
      other_parent && (position_.depth > 0 || now - first_tree->uplink_time_ > kStableDuration);
  const bool has_neighbors = std::ranges::any_of(inputs.meshes, &MeshNeighbors::get_heard_count);
  // After a failure, the quicker paths of idle sessions may have failed too.
  const bool is_pessimistic =
      index_ == 0 && !needs_confirmation && std::ranges::none_of(inputs.edges, [](const SessionEdge* edge) {
        return edge->is_usable && edge->trees[0].is_confirmed;
      });
  SessionChoice best{.uplink = {root_rank, 0us, {inputs.tag}}};
  for (SessionEdge* edge : inputs.edges) {
    const SessionEdge::TreeState& state = edge->trees[index_];
    if (!edge->is_usable || !edge->relays_traffic || (needs_confirmation && !state.is_confirmed) ||
        state.uplink.contains_node(inputs.tag) || state.uplink.gateways.size() >= kMaxGatewayCount) {
      continue;
    }
    if (now < lost_root_end_ && state.uplink.get_root() == lost_root_ && edge->tag != lost_root_) continue;
    // The own hop counts twice, so that near nodes share one slow session instead of each using its own.
    SessionChoice choice{edge, state.uplink, state.uplink.cost + 2 * (is_pessimistic ? edge->max_cost : edge->cost)};
    choice.uplink.cost += edge->cost + kSessionCost + (is_first_gateway && has_neighbors ? kDiversityCost : 0us);
    choice.uplink.gateways.push_back(inputs.tag);
    if (state.uplink.gateways.back() != edge->tag) choice.score += kMeshCrossingCost;
    if (edge->is_suspect) choice.score += kSuspectCost;
    if (!state.is_attached) choice.score = add_hysteresis(choice.score);
    if (edge->tag == other_parent) choice.score += edge->avoids_second_parent ? -kDiversityCost : kDiversityCost;
    if (is_better(choice, best)) best = std::move(choice);
  }
  return best;
}

// Of two gateways the worse one resigns, but a node becomes one only if it is clearly better.
bool GroupTree::replaces_mesh_parent(const Uplink& own_uplink, const MeshChoice& mesh_choice) const {
  if (mesh_choice.neighbor == nullptr) return true;
  Uplink uplink = own_uplink;
  if (position_.depth > 0) uplink.cost = add_hysteresis(uplink.cost);
  return is_better(uplink, *mesh_choice.uplink);
}

GroupFilter GroupTree::collect_groups(const TreeInputs& inputs) {
  GroupFilter groups = inputs.groups;
  has_children_ = false;
  if (inputs.rank == RootRank::kLeaf) return groups;
  const auto add_child = [&](const GroupFilter& child_groups) {
    groups.add_groups(child_groups);
    has_children_ = true;
  };
  for (const MeshNeighbors* mesh : inputs.meshes) {
    for (const InstanceId child : mesh->get_children()) {
      const MeshNeighbor* neighbor = mesh->find_neighbor(child);
      if (neighbor->has_parent(inputs.instance, index_)) add_child(neighbor->beacon->positions[index_].groups);
    }
  }
  for (const SessionEdge* edge : inputs.edges) {
    if (edge->trees[index_].is_child) add_child(edge->trees[index_].groups);
  }
  return groups;
}

// Idle sessions announce a lost root for seconds, and their nodes would follow each other on ever longer routes to it.
// If it still runs, the other post's tree reaches it meanwhile.
void GroupTree::withdraw_lost_root(const TreeInputs& inputs, TimePoint now) {
  const NodeTag root = position_.uplink.get_root();
  if (position_.depth > 0 || position_.uplink.gateways.size() != 2 || !is_post_(root)) return;
  bool has_other_post = inputs.rank == RootRank::kPost;
  for (const SessionEdge* edge : inputs.edges) {
    if (!edge->is_usable || edge->is_suspect) continue;
    if (edge->tag == root) return;
    has_other_post |= edge->relays_traffic && is_post_(edge->tag);
  }
  if (!has_other_post) return;
  lost_root_ = root;
  lost_root_end_ = now + kStableDuration;
}

void GroupTree::update_position(const TreeInputs& inputs, const GroupTree* first_tree, TimePoint now) {
  if (now >= review_time_) {
    absl::erase_if(gateways_, [&](const auto& entry) { return now - entry.second.progress_time > kGatewayMemory; });
  }
  withdraw_lost_gateway(inputs, now);
  withdraw_lost_root(inputs, now);
  const GroupFilter groups = collect_groups(inputs);
  const MeshChoice mesh_choice = defer_change(inputs, select_mesh_parent(inputs, first_tree, now), now);
  has_better_offer_ = change_time_ != kNever;
  if (now >= review_time_) review_time_ = now + scale_duration(kReviewInterval, 0.5 + inputs.random_share);
  // A better tag is no reason to replace the root of a working tree, which would change the parents of all nodes,
  // unless the loss of one node would then cut both trees.
  const bool follows_root =
      position_.depth > 0 && mesh_choice.neighbor != nullptr && inputs.rank == RootRank::kRelay &&
      (first_tree == nullptr || first_tree->position_.uplink.get_root() != mesh_choice.uplink->get_root());
  const RootRank rank = follows_root ? RootRank::kLeaf : inputs.rank;
  const SessionChoice confirmed = select_session_parent(inputs, first_tree, rank, /*needs_confirmation=*/true, now);
  const SessionChoice candidate = select_session_parent(inputs, first_tree, rank, /*needs_confirmation=*/false, now);
  // All nodes with a session may see the same chance, and each new gateway makes the whole mesh change its parents.
  const bool has_chance = replaces_mesh_parent(candidate.uplink, mesh_choice);
  if (!has_chance || position_.depth == 0) {
    candidacy_time_ = kNever;
  } else if (candidacy_time_ == kNever) {
    const bool is_urgent = mesh_choice.neighbor == nullptr || has_better_root(candidate.uplink, *mesh_choice.uplink);
    candidacy_time_ =
        now + (is_urgent ? 0us : kStableDuration) + scale_duration(kMaxCandidacyDelay, inputs.random_share);
  }
  const bool may_compete = position_.depth == 0 || mesh_choice.neighbor == nullptr || now >= candidacy_time_;
  const bool is_gateway = may_compete && replaces_mesh_parent(confirmed.uplink, mesh_choice);
  const bool tries_candidate = may_compete && has_chance;
  // If this node's own link is the cause, each session that it tries soon looks worse than the idle ones.
  const auto trial = std::ranges::find_if(inputs.edges, [&](const SessionEdge* edge) {
    return now < trial_end_ && edge->tag == trial_peer_ && edge->is_usable && edge->trees[index_].is_attached &&
           !edge->trees[index_].is_confirmed;
  });
  const bool keeps_trial =
      trial != inputs.edges.end() && !has_better_root(candidate.uplink, (*trial)->trees[index_].uplink);
  const SessionEdge* candidate_edge = keeps_trial ? *trial : candidate.edge;
  if (tries_candidate && candidate_edge != nullptr && !candidate_edge->trees[index_].is_attached) {
    trial_peer_ = candidate_edge->tag;
    trial_end_ = now + kTrialDuration;
  }
  for (SessionEdge* edge : inputs.edges) {
    SessionEdge::TreeState& state = edge->trees[index_];
    state.is_attached = (is_gateway && edge == confirmed.edge) || (tries_candidate && edge == candidate_edge);
    state.is_confirmed &= state.is_attached;
  }
  session_parent_ = std::nullopt;
  if (tries_candidate && candidate_edge != nullptr) session_parent_ = candidate_edge->tag;
  if (is_gateway && confirmed.edge != nullptr) session_parent_ = confirmed.edge->tag;
  parent_mesh_ = is_gateway ? nullptr : mesh_choice.mesh;
  if (!is_gateway || confirmed.uplink.gateways != position_.uplink.gateways) uplink_time_ = now;
  if (is_gateway) {
    if (confirmed.uplink != position_.uplink || now - own_sequence_time_ >= kForwarderBeaconInterval) {
      ++own_sequence_;
      own_sequence_time_ = now;
    }
    position_ = {confirmed.uplink, inputs.instance, own_sequence_};
  } else {
    const TreePosition& parent = mesh_choice.neighbor->beacon->positions[index_];
    position_ = {*mesh_choice.uplink, parent.gateway, gateways_.at(parent.gateway).sequence,
                 static_cast<std::uint8_t>(parent.depth + 1), mesh_choice.neighbor->instance};
  }
  position_.groups = groups;
}

}  // namespace kestrel
