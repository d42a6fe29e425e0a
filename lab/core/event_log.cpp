#include "lab/event_log.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel::lab {
namespace {

constexpr std::size_t kMaxEntryCount = 1000;
// A fault also hits the packets that are in flight.
constexpr Duration kFlightTime = 100ms;
constexpr Duration kMaxEffectTime = 10s;

bool is_repair(Action action) {
  constexpr std::array kRepairs = {Action::kUp,        Action::kRelease, Action::kPlug,
                                   Action::kDrainPort, Action::kUnblock, Action::kUnblockPorts,
                                   Action::kStart,     Action::kResume,  Action::kJoin};
  return std::ranges::count(kRepairs, action) > 0;
}

// Consecutive nodes of one group become a range.
std::string format_nodes(const Scenario& scenario, const NodeList& nodes) {
  const auto get_group = [&](NodeIndex node) {
    return std::string_view(scenario.nodes[node].name).substr(0, scenario.nodes[node].name.find('-') + 1);
  };
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < nodes.size(); first = ++last) {
    while (last + 1 < nodes.size() && nodes[last + 1] == nodes[last] + 1 &&
           get_group(nodes[last + 1]) == get_group(nodes[first])) {
      ++last;
    }
    ranges.push_back(scenario.nodes[nodes[first]].name);
    if (last > first) ranges.back() += ".." + scenario.nodes[nodes[last]].name.substr(get_group(nodes[last]).size());
  }
  return fmt::format("{}", fmt::join(ranges, ", "));
}

}  // namespace

std::string describe_event(const Scenario& scenario, const EventSpec& event) {
  std::string text(kActionNames[to_index(event.action)]);
  if (!is_host_action(event.action)) text += ' ' + scenario.media[event.medium].name;
  if (event.affects_tx != event.affects_rx) text += event.affects_tx ? " tx" : " rx";
  for (const auto& [condition, value] : event.changes) {
    text += fmt::format(" {}={}", kConditionNames[to_index(condition)], value);
  }
  if (!event.traces.empty()) text += " trace";
  if (event.wipes_state) text += " wipe";
  if (!event.focus_node_name.empty()) text += " on " + event.focus_node_name;
  text += ": " + format_nodes(scenario, event.nodes);
  return event.peers.empty() ? text : text + " with " + format_nodes(scenario, event.peers);
}

void EventLog::add_event(LabTime time, Action action, const std::string& description) {
  if (costs_.empty() || costs_.back().time != time) {
    if (costs_.size() == kMaxEntryCount) {
      end_time_ = std::min(end_time_, time);
      return;
    }
    costs_.push_back({time});
    start_times_.push_back(time);
  }
  costs_.back().descriptions.push_back(description);
  const LabTime previous_time = costs_.size() > 1 ? costs_[costs_.size() - 2].time : -kEndOfTime;
  if (!is_repair(action)) start_times_.back() = std::max(time - kFlightTime, previous_time);
}

void EventLog::add_outcome(TrafficClass traffic_class, LabTime send_time, bool is_delivered) {
  const std::size_t count = std::ranges::upper_bound(start_times_, send_time) - start_times_.begin();
  if (count == 0 || send_time >= std::min(end_time_, costs_[count - 1].time + kMaxEffectTime)) return;
  ++costs_[count - 1].sent_counts[to_index(traffic_class)];
  costs_[count - 1].missed_counts[to_index(traffic_class)] += is_delivered ? 0 : 1;
}

}  // namespace kestrel::lab
