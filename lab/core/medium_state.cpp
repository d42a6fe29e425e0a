#include "lab/medium_state.hpp"

#include <algorithm>
#include <cmath>

namespace kestrel::lab {
namespace {

void add_hop(PathTruth& path, const MediumSpec& spec, const Conditions& hop) {
  path.min_delay_ms += hop[Condition::kDelayMs];
  path.max_delay_ms +=
      hop[Condition::kDelayMs] + hop[Condition::kJitterMs] + to_milliseconds(spec.max_retry_count * spec.retry_delay);
  // A retry during a fade is lost too.
  const double loss = hop[Condition::kLoss];
  const bool has_fades = hop[Condition::kFadeMs] > 0 || loss == 1;
  const double residual_loss = has_fades ? loss : std::pow(loss, spec.max_retry_count + 1);
  path.loss = 1 - (1 - path.loss) * (1 - residual_loss);
  path.attempt_count =
      std::max(path.attempt_count, has_fades ? 1 + loss * spec.max_retry_count : (1 - residual_loss) / (1 - loss));
  path.rate_kbit = std::min(path.rate_kbit, hop[Condition::kRateKbit] * hop[Condition::kRateScale]);
}

}  // namespace

MediumState::MediumState(const MediumSpec& spec, std::size_t node_count) : spec_(&spec), members_(node_count) {
  std::ranges::set_difference(spec.members, spec.nat_nodes, std::back_inserter(public_members_));
  restore_defaults();
}

void MediumState::restore_defaults() {
  const Side side{spec_->conditions};
  std::ranges::fill(members_, Member{{side, side}});
  for (const NodeIndex node : spec_->wired_nodes) members_[node].is_wired = true;
  for (const NodeIndex node : spec_->nat_nodes) members_[node].is_behind_nat = true;
  blocked_pairs_.clear();
  neighbors_.clear();
}

void MediumState::apply_to_side(const EventSpec& event, Side& side, LabTime now) const {
  if (event.action == Action::kDown || event.action == Action::kUp) side.is_down = event.action == Action::kDown;
  if (event.action == Action::kHold || event.action == Action::kRelease) side.is_held = event.action == Action::kHold;
  if (event.action == Action::kDown || event.action == Action::kUnplug) side.last_cut_time = now;
  for (const auto& [condition, value] : event.changes) {
    side.conditions[condition] = value;
    side.versions[to_index(condition)] = version_;
  }
  for (const auto& trace : event.traces) {
    if (trace->has_rate) side.versions[to_index(Condition::kRateKbit)] = version_;
    if (trace->has_delay) side.versions[to_index(Condition::kDelayMs)] = version_;
  }
}

void MediumState::apply_event(const EventSpec& event, LabTime now) {
  ++version_;
  const auto update_flag = [&](bool& flag, Action setting_action, Action clearing_action) {
    if (event.action == setting_action || event.action == clearing_action) flag = event.action == setting_action;
  };
  for (const NodeIndex node : event.nodes) {
    Member& member = members_[node];
    if (event.affects_tx) apply_to_side(event, member.sides[to_index(Direction::kTx)], now);
    if (event.affects_rx) apply_to_side(event, member.sides[to_index(Direction::kRx)], now);
    update_flag(member.is_unplugged, Action::kUnplug, Action::kPlug);
    update_flag(member.is_port_stalled, Action::kStallPort, Action::kDrainPort);
    update_flag(member.has_blocked_ports, Action::kBlockPorts, Action::kUnblockPorts);
    for (const NodeIndex peer : event.peers) {
      if (event.action == Action::kBlock) blocked_pairs_.insert(std::minmax(node, peer));
      if (event.action == Action::kUnblock) blocked_pairs_.erase(std::minmax(node, peer));
    }
  }
  // Members that share a transmitter share its rate. A cell has one transmitter for each direction.
  if (spec_->type != MediumType::kShared && !spec_->is_shared_cell && !spec_->is_multipoint) return;
  if (std::ranges::includes(spec_->wired_nodes, event.nodes)) return;
  for (const auto& [condition, value] : event.changes) {
    if (condition != Condition::kRateKbit) continue;
    for (const NodeIndex node : spec_->members) {
      auto& [tx_side, rx_side] = members_[node].sides;
      if (event.affects_tx || !spec_->is_shared_cell) tx_side.conditions[condition] = value;
      if (event.affects_rx || !spec_->is_shared_cell) rx_side.conditions[condition] = value;
    }
  }
}

bool MediumState::apply_trace_value(NodeIndex node, std::uint64_t version, Condition condition, double value) {
  bool is_applied = false;
  for (Side& side : members_[node].sides) {
    if (side.versions[to_index(condition)] != version) continue;
    side.conditions[condition] = value;
    is_applied = true;
  }
  return is_applied;
}

Conditions MediumState::merge_conditions(NodeIndex source, NodeIndex destination) const {
  const Side& sender = get_side(source, Direction::kTx);
  const Side& receiver = get_side(destination, Direction::kRx);
  Conditions merged = sender.conditions;
  for (std::size_t index = 0; index < kConditionCount; ++index) {
    if (receiver.versions[index] > sender.versions[index]) merged.values[index] = receiver.conditions.values[index];
  }
  merged[Condition::kRateScale] =
      std::min(sender.conditions[Condition::kRateScale], receiver.conditions[Condition::kRateScale]);
  return merged;
}

bool MediumState::is_cut(NodeIndex node, Direction direction) const {
  return members_[node].is_unplugged || get_side(node, direction).is_down;
}

bool MediumState::is_held(NodeIndex source, NodeIndex destination) const {
  return get_side(source, Direction::kTx).is_held || get_side(destination, Direction::kRx).is_held;
}

const NodeList& MediumState::list_candidates(NodeIndex node) const {
  if (!neighbors_.empty()) return neighbors_[node];
  return members_[node].is_behind_nat ? public_members_ : spec_->members;
}

bool MediumState::is_in_range(NodeIndex source, NodeIndex destination) const {
  if (!neighbors_.empty() && !std::ranges::binary_search(neighbors_[source], destination)) return false;
  if (blocked_pairs_.contains(std::minmax(source, destination))) return false;
  return spec_->hears.empty() || std::ranges::any_of(spec_->hears, [&](const NodeRelation& relation) {
           const auto relates_nodes = [&](NodeIndex first, NodeIndex second) {
             return std::ranges::binary_search(relation.first, first) &&
                    std::ranges::binary_search(relation.second, second);
           };
           return relates_nodes(source, destination) || relates_nodes(destination, source);
         });
}

bool MediumState::can_deliver(NodeIndex source, NodeIndex destination, LabTime send_time) const {
  return !is_cut(source, Direction::kTx) && !is_cut(destination, Direction::kRx) &&
         get_side(source, Direction::kTx).last_cut_time < send_time &&
         get_side(destination, Direction::kRx).last_cut_time < send_time && is_in_range(source, destination);
}

PathTruth MediumState::describe_path(NodeIndex source, NodeIndex destination) const {
  const Member& sender = members_[source];
  const Member& receiver = members_[destination];
  PathTruth path{.rate_kbit = INFINITY};
  if (spec_->type != MediumType::kAccess) {
    add_hop(path, *spec_, merge_conditions(source, destination));
  } else {
    if (!sender.is_wired) add_hop(path, *spec_, get_side(source, Direction::kTx).conditions);
    if (!receiver.is_wired) add_hop(path, *spec_, get_side(destination, Direction::kRx).conditions);
  }
  // A radio that has yielded its slot also waits for the rest of that one.
  path.max_delay_ms +=
      to_milliseconds(spec_->slot) * static_cast<double>(spec_->count_senders() - (spec_->yields_slots ? 0 : 1));
  path.max_delay_ms +=
      get_side(source, Direction::kTx).foreign_wait_ms + get_side(destination, Direction::kRx).foreign_wait_ms;
  path.is_up = can_deliver(source, destination) && !(sender.is_behind_nat && receiver.is_behind_nat) &&
               !sender.has_blocked_ports && !receiver.has_blocked_ports;
  path.is_moving = path.is_up && path.rate_kbit > 0 && !is_held(source, destination) && !sender.is_port_stalled;
  return path;
}

double MediumState::compute_working_ratio() const {
  double member_count = 0;
  double working_count = 0;
  for (const NodeIndex node : spec_->members) {
    const Member& member = members_[node];
    if (member.is_wired) continue;
    const auto is_working = [](const Side& side) {
      return !side.is_down && !side.is_held && side.conditions[Condition::kRateKbit] > 0;
    };
    member_count += 1;
    if (std::ranges::all_of(member.sides, is_working) && !member.is_unplugged && !member.is_port_stalled &&
        !member.has_blocked_ports) {
      working_count += 1;
    }
  }
  return member_count > 0 ? working_count / member_count : 1;
}

}  // namespace kestrel::lab
