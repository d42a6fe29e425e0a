// Runs TreeRouter on the moving nodes of a campaign scenario, and prints what the tree costs and how it heals.
//
//     tree-study SCENARIO FORWARDER_BONUS_MS ELECTS_MESH_ROOT
//
// Beacons have the scenario's loss and delay. Airtime is counted but not queued. A group packet spreads over the state
// of one instant. The scenario's flows and events are not used.
#include <fmt/core.h>

#include <numeric>
#include <queue>
#include <set>

#include "lab/command_line.hpp"
#include "lab/motion.hpp"
#include "lab/position_ages.hpp"
#include "lab/route_graph.hpp"
#include "lab/statistics.hpp"
#include "routing/position_scope.hpp"
#include "routing/root_clock.hpp"
#include "routing/tree_router.hpp"

namespace kestrel::lab {
namespace {

using namespace routing;

constexpr Duration kTick = 20ms;
constexpr Duration kHopFailureDelay = 100ms;
constexpr Duration kBatchInterval = 50ms;
constexpr LabTime kSteadyStart = 15s, kCutStart = 95s, kCutEnd = 115s, kPostDeath = 125s, kEnd = 145s;
// A node that is no forwarder repeats a packet unless it hears this many senders within its random wait.
constexpr std::ptrdiff_t kSufficientSenderCount = 3;
constexpr GroupFilter kAllCall = 1;
constexpr NodeIndex kPostCount = 2;
constexpr std::size_t kPositionBytes = 200 + 20;

enum class Rule : std::uint8_t { kTree, kTreeAndStandby, kTreeAndCounter, kCounter, kMpr, kFlood };

struct Variant {
  const char* name;
  Rule rule;
  int copy_count;  // A packet is repeated in the sender's following frames.
};
constexpr std::array<Variant, 10> kVariants = {{{"tree_x1", Rule::kTree, 1},
                                                {"tree_x3", Rule::kTree, 3},
                                                {"standby_x1", Rule::kTreeAndStandby, 1},
                                                {"backup_x1", Rule::kTreeAndCounter, 1},
                                                {"backup_x2", Rule::kTreeAndCounter, 2},
                                                {"counter_x1", Rule::kCounter, 1},
                                                {"standby_x3", Rule::kTreeAndStandby, 3},
                                                {"mpr_x1", Rule::kMpr, 1},
                                                {"mpr_x3", Rule::kMpr, 3},
                                                {"flood_x1", Rule::kFlood, 1}}};
constexpr std::array<std::pair<Duration, Duration>, 4> kPositionIntervals = {
    {{2s, 2s}, {4s, 12s}, {4s, 18s}, {6s, 28s}}};

double compute_airtime_s(std::size_t byte_count) { return 0.19e-3 + static_cast<double>(byte_count) * 8 / 12e6; }

struct Node {
  std::optional<TreeRouter> router;  // Unset while the node is dead.
  const MediumSpec* mesh = nullptr;
  bool has_lte = false;
  bool is_dirty = false;
  LabTime beacon_time{};
  int early_beacon_count = 0;
  RootClock clock;
  NodeList neighbors;
  NodeList relays;  // Multipoint relays.
};

struct Spread {
  std::vector<Duration> delays;
  std::vector<std::pair<NodeIndex, Duration>> broadcasts;
  std::size_t unicast_count = 0;
};

// The longest interval of each kind of failure.
struct Outage {
  void add_sample(bool has_failed, Duration interval, std::vector<double>& lengths_ms) {
    if (has_failed) length += interval;
    if (!has_failed && length > 0s) lengths_ms.push_back(to_milliseconds(std::exchange(length, 0s)));
  }
  Duration length{};
};

class Study {
 public:
  Study(const Scenario& scenario, const TreeOptions& options)
      : scenario_(scenario), options_(options), motion_(scenario), nodes_(scenario.nodes.size()) {
    for (NodeIndex index = 0; index < nodes_.size(); ++index) {
      for (const MediumIndex medium : scenario.nodes[index].media) {
        if (scenario.media[medium].range_m > 0) nodes_[index].mesh = &scenario.media[medium];
        if (scenario.media[medium].range_m == 0) lte_ = &scenario.media[medium], nodes_[index].has_lte = true;
      }
      start_node(index);
    }
    cut_mesh_ = nodes_.back().mesh;
    beacon_airtimes_s_.resize(nodes_.size());
    for (NodeIndex index = 0; index < nodes_.size(); index += 1 + random_.draw_bits() % 9) {
      if (nodes_[index].mesh != nullptr) command_sources_[index];
    }
    for (NodeIndex index = 0; index < nodes_.size(); ++index) {
      const double phase = random_.draw_uniform();
      for (std::size_t policy = 0; policy < kPositionIntervals.size(); ++policy) {
        const auto [division_interval, global_interval] = kPositionIntervals[policy];
        positions_[policy].selectors.emplace_back(division_interval, global_interval, phase, TimePoint(kSteadyStart));
        positions_[policy].ages.emplace_back(nodes_.size(), kSteadyStart, kCutStart);
        positions_[policy].airtimes_s.resize(nodes_.size());
      }
    }
  }

  void run_study() {
    for (now_ = 0s; now_ < kEnd; now_ += kTick) {
      if (now_ % kMotionInterval == 0s) change_topology();
      queue_.run_until(now_);
      for (NodeIndex index = 0; index < nodes_.size(); ++index) run_node(index);
      sample_convergence();
      if (now_ < kSteadyStart) continue;
      sample_commands();
      if (now_ % 200ms == 100ms) sample_voice();
      if (now_ >= kCutStart) continue;
      if (now_ % 10s == 3s) sample_routes();
      send_positions();
    }
    print_results();
  }

 private:
  struct CommandSource {
    std::array<Outage, 2> outages;  // On the primary path alone, and with the standby.
  };
  struct VoiceTotals {
    double packet_count = 0, broadcast_count = 0, unicast_count = 0, counted_count = 0, on_time_count = 0;
    double proven_count = 0, provable_count = 0;
    std::map<NodeIndex, std::pair<double, double>> listeners;
    std::map<std::pair<NodeIndex, NodeIndex>, Outage> outages;
  };
  struct PositionTotals {
    std::vector<PositionScopeSelector> selectors;
    std::vector<PositionAges> ages;
    std::vector<double> airtimes_s;
    std::map<std::pair<std::int64_t, NodeIndex>, std::size_t> batches;  // Bytes, by interval and sender.
  };

  [[nodiscard]] TimePoint read_clock(NodeIndex index, LabTime time) const {
    return TimePoint(scale_duration(time, index == 1 ? 1 : 1 + 100e-6 * std::sin(index)));
  }
  [[nodiscard]] bool is_steady() const { return now_ >= kSteadyStart && now_ < kCutStart; }
  [[nodiscard]] const char* get_phase() const { return is_steady() ? "steady" : now_ < kPostDeath ? "cut" : "death"; }

  void start_node(NodeIndex index) {
    Node& node = nodes_[index];
    const GroupFilter division = node.mesh != nullptr ? get_division_group(node.mesh) : 0;
    node.router.emplace(
        index,
        TreeOptions{index < kPostCount, kAllCall | division, options_.forwarder_bonus, options_.elects_mesh_root},
        TimePoint(now_));
    node.beacon_time = now_ + scale_duration(1s, random_.draw_uniform());
    node.clock = {};
  }

  [[nodiscard]] GroupFilter get_division_group(const MediumSpec* mesh) const {
    return GroupFilter{2} << (mesh - scenario_.media.data());
  }

  [[nodiscard]] bool is_lte_hop(NodeIndex first, NodeIndex second) const {
    return std::min(first, second) < kPostCount;
  }
  [[nodiscard]] const Conditions& get_conditions(NodeIndex first, NodeIndex second) const {
    return (is_lte_hop(first, second) ? lte_ : nodes_[first].mesh)->conditions;
  }
  [[nodiscard]] Duration get_hop_cost(NodeIndex first, NodeIndex second) const {
    const Conditions& conditions = get_conditions(first, second);
    return from_seconds((conditions[Condition::kDelayMs] + conditions[Condition::kJitterMs]) / 1000);
  }
  Duration draw_delay(NodeIndex first, NodeIndex second) {
    const Conditions& conditions = get_conditions(first, second);
    return from_seconds((conditions[Condition::kDelayMs] + conditions[Condition::kJitterMs] * random_.draw_uniform()) /
                        1000);
  }
  bool draw_loss(NodeIndex first, NodeIndex second) {
    return random_.draw_bernoulli(get_conditions(first, second)[Condition::kLoss]);
  }
  [[nodiscard]] bool has_hop(NodeIndex first, NodeIndex second) const {
    return std::ranges::binary_search(nodes_[first].neighbors, second);
  }

  // One forwarder of each hundred nodes dies every 5 s, and returns 5 s later.
  void replace_victims() {
    for (const NodeIndex index : std::exchange(victims_, {})) start_node(index);
    while (is_steady() && victims_.size() <= nodes_.size() / 100) {
      const NodeIndex index = kPostCount + random_.draw_bits() % (nodes_.size() - kPostCount);
      if (!nodes_[index].router || !nodes_[index].router->forwards_group(kAllCall, false)) continue;
      nodes_[index].router.reset();
      victims_.push_back(index);
    }
  }

  void change_topology() {
    if (now_ % 2s == 0s) select_multipoint_relays();
    if (now_ % 5s == 0s) replace_victims();
    if (now_ == kPostDeath) nodes_[0].router.reset();
    motion_.advance_nodes(kMotionInterval);
    for (Node& node : nodes_) node.neighbors.clear();
    for (const MediumSpec& medium : scenario_.media) {
      if (medium.range_m == 0) continue;
      const std::vector<NodeList> neighbors = motion_.find_neighbors(medium);
      for (const NodeIndex index : medium.members) nodes_[index].neighbors = neighbors[index];
    }
    for (NodeIndex index = kPostCount; index < nodes_.size(); ++index) {
      if (!nodes_[index].has_lte || (nodes_[index].mesh == cut_mesh_ && now_ >= kCutStart && now_ < kCutEnd)) continue;
      nodes_[index].neighbors.insert(nodes_[index].neighbors.begin(), {0, 1});
      for (NodeIndex post = 0; post < kPostCount; ++post) nodes_[post].neighbors.push_back(index);
    }
    for (Node& node : nodes_) {
      std::erase_if(node.neighbors, [&](NodeIndex other) { return !node.router || !nodes_[other].router; });
    }
    graph_.emplace(
        [this](NodeIndex index) {
          RouteGraph::EdgeList edges;
          for (const NodeIndex other : nodes_[index].neighbors) {
            edges.push_back({other, to_milliseconds(get_hop_cost(index, other))});
          }
          return edges;
        },
        ~NodeSet(nodes_.size()));
    for (NodeIndex source = 0; source < nodes_.size() && is_steady(); source += 7) {
      const NodeSet& reachable = graph_->get_reachable_nodes(source);
      for (PositionTotals& totals : positions_) {
        for (NodeIndex index = 0; index < nodes_.size(); ++index) {
          totals.ages[source].set_connected(index, index != source && reachable[index], now_);
        }
      }
    }
  }

  // RFC 3626's greedy choice, from the true topology of the previous step, as if no hello were ever lost.
  void select_multipoint_relays() {
    std::vector<NodeSet> sets(nodes_.size(), NodeSet(nodes_.size()));
    for (NodeIndex index = 0; index < nodes_.size(); ++index) {
      for (const NodeIndex other : nodes_[index].neighbors) sets[index].set(other);
    }
    for (NodeIndex index = 0; index < nodes_.size(); ++index) {
      Node& node = nodes_[index];
      NodeSet uncovered(nodes_.size());
      for (const NodeIndex other : node.neighbors) uncovered |= sets[other];
      uncovered -= sets[index];
      uncovered.reset(index);
      for (node.relays.clear(); uncovered.any(); uncovered -= sets[node.relays.back()]) {
        node.relays.push_back(
            std::ranges::max(node.neighbors, {}, [&](NodeIndex other) { return (sets[other] & uncovered).count(); }));
      }
    }
  }

  void add_airtime(std::vector<double>& airtimes_s, NodeIndex sender, double airtime_s) const {
    airtimes_s[sender] += airtime_s;
    for (const NodeIndex other : nodes_[sender].neighbors) airtimes_s[other] += other < kPostCount ? 0 : airtime_s;
  }

  void run_node(NodeIndex index) {
    Node& node = nodes_[index];
    if (!node.router) return;
    // Paths are selected at most every 100 ms after a beacon, and at once after a hop's failure.
    const bool is_due = now_ >= node.beacon_time;
    if (is_due || node.is_dirty || (now_ / kTick + index) % 5 == 0) {
      node.is_dirty = false;
      if (node.router->update_paths(TimePoint(now_))) {
        node.early_beacon_count = 2;
        node.beacon_time = std::min(node.beacon_time, now_ + scale_duration(60ms, random_.draw_uniform()));
      }
    }
    if (is_due) send_beacon(index);
  }

  // The time bounds are those of post 1, whose clock is the true time.
  void send_beacon(NodeIndex index) {
    Node& node = nodes_[index];
    const auto beacon = std::make_shared<Beacon>(node.router->make_beacon());
    const Duration interval = node.early_beacon_count-- > 0 ? 100ms : beacon->interval;
    node.beacon_time = now_ + scale_duration(interval, 0.75 + random_.draw_uniform() / 2);
    if (index == 1) node.clock.add_lower_bound(now_, TimePoint(now_));
    if (node.mesh != nullptr && is_steady()) {
      add_airtime(beacon_airtimes_s_, index, compute_airtime_s(beacon->get_wire_size()));
      samples_["beacon_bytes"].push_back(static_cast<double>(beacon->get_wire_size()));
    }
    const auto lower_bound = node.clock.get_lower_bound(read_clock(index, now_));
    for (const NodeIndex other : node.neighbors) {
      if (draw_loss(index, other)) continue;
      queue_.schedule_event(now_ + draw_delay(index, other), [=, this] {
        if (!nodes_[other].router) return;
        const LabTime time = queue_.get_time();
        nodes_[other].router->handle_beacon(*beacon, get_hop_cost(index, other), !is_lte_hop(index, other),
                                            TimePoint(time));
        if (lower_bound) nodes_[other].clock.add_lower_bound(*lower_bound, read_clock(other, time));
      });
    }
    const auto entry = std::ranges::find(beacon->entries, 1, &RootEntry::root);
    if (index == 1 || entry == beacon->entries.end() || !has_hop(index, entry->primary.nodes[1])) return;
    const NodeIndex parent = entry->primary.nodes[1];
    const LabTime answer_time = now_ + draw_delay(index, parent);
    const auto bound =
        parent == 1 ? answer_time : nodes_[parent].clock.get_upper_bound(read_clock(parent, answer_time));
    if (bound) node.clock.add_upper_bound(*bound, read_clock(index, now_), read_clock(index, now_));
  }

  // A hop that carries commands is found dead after kHopFailureDelay.
  bool check_path(const NodePath& path) {
    for (std::size_t index = 0; index + 1 < path.size(); ++index) {
      if (has_hop(path[index], path[index + 1])) continue;
      queue_.schedule_event(now_ + kHopFailureDelay, [this, node = path[index], neighbor = path[index + 1]] {
        if (!nodes_[node].router || has_hop(node, neighbor)) return;
        nodes_[node].router->remove_neighbor(neighbor);
        nodes_[node].is_dirty = true;
      });
      return false;
    }
    return !path.empty();
  }

  void sample_commands() {
    for (auto& [index, source] : command_sources_) {
      if (!nodes_[index].router) continue;
      const auto& entries = nodes_[index].router->get_entries();
      const auto entry = std::ranges::find(entries, 1, &RootEntry::root);
      const bool has_primary = entry != entries.end() && check_path(entry->primary.nodes);
      const bool has_standby = entry != entries.end() && check_path(entry->standby.nodes);
      const bool is_connected = graph_->get_reachable_nodes(1)[index];
      // An outage that follows a partition or a restart is a join, not a repair.
      if (!is_connected) joining_nodes_.insert(index);
      if (has_primary) joining_nodes_.erase(index);
      const bool is_counted = is_steady() && !joining_nodes_.contains(index);
      counts_["command_ticks"] += is_counted ? 1 : 0;
      source.outages[0].add_sample(is_counted && !has_primary, kTick, samples_["outage_primary_ms"]);
      source.outages[1].add_sample(is_counted && !has_primary && !has_standby, kTick, samples_["outage_both_ms"]);
    }
    joining_nodes_.insert(victims_.begin(), victims_.end());
  }

  // Keeps the first time since `start_time` at which `condition` holds for every running node.
  void record_first_time(const std::string& name, LabTime start_time, const std::function<bool(NodeIndex)>& condition) {
    if (now_ < start_time || counts_.contains(name)) return;
    for (NodeIndex index = kPostCount; index < nodes_.size(); ++index) {
      if (nodes_[index].router && !condition(index)) return;
    }
    counts_[name] = to_milliseconds(now_ - start_time);
  }

  void sample_convergence() {
    const auto has_root = [&](NodeIndex index, NodeIndex root) {
      return std::ranges::count(nodes_[index].router->get_entries(), root, &RootEntry::root) > 0;
    };
    const auto has_post = [&](NodeIndex index) { return has_root(index, 1) || !graph_->get_reachable_nodes(1)[index]; };
    record_first_time("converge_ms", 0s, has_post);
    record_first_time("rejoin_ms", kCutEnd, has_post);
    record_first_time("election_ms", kCutStart, [&](NodeIndex index) {
      return nodes_[index].mesh != cut_mesh_ || has_root(index, graph_->get_reachable_nodes(index).find_first());
    });
    record_first_time("forget_post_ms", kPostDeath, [&](NodeIndex index) { return !has_root(index, 0); });
  }

  void sample_routes() {
    for (NodeIndex index = kPostCount; index < nodes_.size(); ++index) {
      if (!nodes_[index].router) continue;
      samples_["state_kib"].push_back(static_cast<double>(nodes_[index].router->get_state_size()) / 1024);
      samples_["neighbors"].push_back(static_cast<double>(nodes_[index].neighbors.size()));
      const auto lower_bound = nodes_[index].clock.get_lower_bound(read_clock(index, now_));
      const auto upper_bound = nodes_[index].clock.get_upper_bound(read_clock(index, now_));
      if (!lower_bound || !upper_bound) continue;
      KESTREL_CHECK(*lower_bound <= now_ + 50us && now_ <= *upper_bound + 50us);
      samples_["clock_width_ms"].push_back(to_milliseconds(*upper_bound - *lower_bound));
    }
    for (int attempt = 0; attempt < 600; ++attempt) {
      const NodeIndex source = 4 + random_.draw_bits() % (nodes_.size() - 4);
      const NodeList& members = nodes_[source].mesh->members;
      const NodeIndex destination = attempt % 2 == 0 ? members[random_.draw_bits() % members.size()]
                                                     : 4 + random_.draw_bits() % (nodes_.size() - 4);
      if (source != destination && std::isfinite(graph_->get_delay_ms(source, destination)))
        sample_route(source, destination);
    }
  }

  void sample_route(NodeIndex source, NodeIndex destination) {
    const auto& first = nodes_[source].router->get_entries();
    const auto& second = nodes_[destination].router->get_entries();
    if (first.empty() || second.empty() || first[0].root != second[0].root) return;
    const bool is_on_mesh = !first.back().is_post && first.back().root == second.back().root;
    const std::string scope = nodes_[source].mesh == nodes_[destination].mesh ? "local" : "far";
    NodePath route = is_on_mesh ? join_paths(first.back().primary.nodes, second.back().primary.nodes)
                                : join_paths(first[0].primary.nodes, second[0].primary.nodes);
    const auto add_route = [&](const std::string& name) {
      Duration cost{};
      bool is_valid = true;
      for (std::size_t index = 1; index < route.size(); ++index) {
        KESTREL_CHECK(std::ranges::count(route, route[index]) == 1);
        cost += get_hop_cost(route[index - 1], route[index]);
        is_valid &= has_hop(route[index - 1], route[index]);
      }
      if (is_valid)
        samples_[name + "_stretch"].push_back(to_milliseconds(cost) / graph_->get_delay_ms(source, destination));
      samples_[name + "_over_8_hops"].push_back(route.size() > 9 ? 1 : 0);
      samples_[name + "_hops"].push_back(static_cast<double>(route.size() - 1));
      samples_[name + "_stale"].push_back(is_valid ? 0 : 1);
      samples_[name + "_via_post"].push_back(has_node(route, 0) ? 1 : 0);
    };
    add_route(scope + "_joined");
    for (std::size_t index = 0; index + 2 < route.size(); ++index) {
      const std::optional<TreeRouter>& router = nodes_[route[index]].router;
      if (router) shorten_route(route, index, [&](NodeId node) { return router->has_shared_neighbor(node); });
    }
    add_route(scope + "_shortened");
  }

  // `group` selects the listeners. A packet also climbs to the roots.
  Spread spread_packet(NodeIndex origin, GroupFilter group, const Variant& variant, Duration hold_time) {
    using Arrival = std::pair<Duration, NodeIndex>;  // At a node that forwards.
    Spread spread{std::vector<Duration>(nodes_.size(), kEndOfTime)};
    std::vector<Duration> forward_delays(nodes_.size(), kEndOfTime);
    std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> arrivals;
    const bool is_tree = variant.rule <= Rule::kCounter;
    const bool has_counter = variant.rule == Rule::kTreeAndCounter || variant.rule == Rule::kCounter;
    std::vector<std::vector<Duration>> copy_delays(nodes_.size());
    std::vector<bool> is_backup(nodes_.size());
    const bool counts_standby = variant.rule == Rule::kTreeAndStandby;
    const auto is_member = [&](NodeIndex index) {
      return group == kAllCall || index < kPostCount ||
             (nodes_[index].mesh && get_division_group(nodes_[index].mesh) == group);
    };
    arrivals.emplace(forward_delays[origin] = spread.delays[origin] = 0s, origin);
    while (!arrivals.empty()) {
      const auto [delay, index] = arrivals.top();
      arrivals.pop();
      if (delay != forward_delays[index]) continue;
      const Node& node = nodes_[index];
      const Duration send_delay = delay + scale_duration(hold_time, random_.draw_uniform());
      const bool is_suppressed =
          is_backup[index] && std::ranges::count_if(copy_delays[index], [&, now = delay](Duration copy_delay) {
                                return copy_delay <= now;
                              }) >= kSufficientSenderCount;
      if (is_suppressed) forward_delays[index] = kEndOfTime - 1us;
      if (is_suppressed) continue;
      const bool needs_broadcast =
          node.mesh && (!is_tree || has_counter || index == origin || !node.router->has_parent(1, false) ||
                        node.router->forwards_group(group, counts_standby));
      if (needs_broadcast) spread.broadcasts.emplace_back(index, send_delay);
      for (const NodeIndex other : node.neighbors) {
        const bool is_parent = is_tree && node.router->has_parent(other, counts_standby);
        if (is_lte_hop(index, other)) {
          // A packet that came down from a post does not go up again.
          const bool has_come_down = other < kPostCount && std::min(spread.delays[0], spread.delays[1]) < delay;
          if (has_come_down ||
              (is_tree ? !is_parent && !node.router->has_child(other, group, counts_standby) : !is_member(other)))
            continue;
          ++spread.unicast_count;
        } else if (!needs_broadcast) {
          continue;
        }
        int copy = 0;
        while (copy < variant.copy_count && draw_loss(index, other)) ++copy;
        if (copy == variant.copy_count) continue;
        const Duration arrival_delay = send_delay + copy * 20ms + draw_delay(index, other);
        spread.delays[other] = std::min(spread.delays[other], arrival_delay);
        const bool forwards =
            is_tree ? is_parent || other < kPostCount || nodes_[other].router->forwards_group(group, counts_standby)
                    : variant.rule == Rule::kFlood || std::ranges::count(node.relays, other) > 0;
        copy_delays[other].push_back(arrival_delay);
        // Without the tree's forwarders on the mesh, the tree still decides what crosses LTE.
        const bool is_forwarder =
            forwards && (variant.rule != Rule::kCounter || other < kPostCount || (is_parent && nodes_[other].has_lte));
        if (is_forwarder && (is_backup[other] || arrival_delay < forward_delays[other]) &&
            forward_delays[other] > delay) {
          is_backup[other] = false;
          arrivals.emplace(forward_delays[other] = arrival_delay, other);
        } else if (has_counter && forward_delays[other] == kEndOfTime && nodes_[other].mesh && is_member(other)) {
          is_backup[other] = true;
          const Duration wait =
              hold_time + (variant.rule == Rule::kCounter ? 0ms : 8ms) + scale_duration(20ms, random_.draw_uniform());
          arrivals.emplace(forward_delays[other] = arrival_delay + wait, other);
        }
      }
    }
    return spread;
  }

  // One talker of the division that is cut off, and one of another, speak to everyone.
  void sample_voice() {
    for (const NodeIndex talker : {static_cast<NodeIndex>(nodes_.size() - 1), nodes_[4].mesh->members.back()}) {
      if (!nodes_[talker].router) continue;
      const auto stamp = nodes_[talker].clock.get_lower_bound(read_clock(talker, now_));
      for (std::size_t variant = 0; variant < kVariants.size(); ++variant) {
        const Spread spread = spread_packet(talker, kAllCall, kVariants[variant], 1ms);
        VoiceTotals& totals = voice_[variant];
        if (is_steady()) {
          totals.packet_count += 1;
          totals.broadcast_count += static_cast<double>(spread.broadcasts.size());
          totals.unicast_count += static_cast<double>(spread.unicast_count);
        }
        std::vector<double>& gaps_ms = samples_[fmt::format("{}_gap_{}_ms", kVariants[variant].name, get_phase())];
        for (NodeIndex index = 0; index < nodes_.size(); ++index) {
          if (index == talker) continue;
          const bool is_connected = graph_->get_reachable_nodes(talker)[index];
          const bool is_on_time = spread.delays[index] <= 150ms;
          totals.outages[{talker, index}].add_sample(is_connected && !is_on_time, 200ms, gaps_ms);
          if (!is_connected || !is_steady()) continue;
          totals.counted_count += 1;
          totals.on_time_count += is_on_time ? 1 : 0;
          totals.listeners[index].first += is_on_time ? 1 : 0;
          totals.listeners[index].second += 1;
          if (!is_on_time || !stamp || index == 1) continue;
          const auto bound = nodes_[index].clock.get_upper_bound(read_clock(index, now_ + spread.delays[index]));
          totals.provable_count += 1;
          totals.proven_count += bound && *bound - *stamp <= 150ms ? 1 : 0;
        }
      }
    }
  }

  // Each node has a new position every 2 s. A forwarder sends what it got in each kBatchInterval together.
  void send_positions() {
    for (std::size_t policy = 0; policy < positions_.size(); ++policy) {
      PositionTotals& totals = positions_[policy];
      for (NodeIndex origin = (now_ / kTick) % 100; origin < nodes_.size(); origin += 100) {
        if (!nodes_[origin].router || nodes_[origin].mesh == nullptr) continue;
        const PositionScope scope = totals.selectors[origin].select_scope(TimePoint(now_));
        if (scope == PositionScope::kNeighbors) continue;
        const GroupFilter group =
            scope == PositionScope::kDivision ? get_division_group(nodes_[origin].mesh) : kAllCall;
        const Spread spread = spread_packet(origin, group, kVariants[3], kBatchInterval);
        for (const auto& [sender, delay] : spread.broadcasts) {
          totals.batches[{(now_ + delay) / kBatchInterval, sender}] += kPositionBytes;
        }
        for (NodeIndex index = 0; index < nodes_.size() && origin % 7 == 0; ++index) {
          if (spread.delays[index] <= 500ms) totals.ages[origin].record_delivery(index, spread.delays[index], now_);
        }
      }
      for (auto batch = totals.batches.begin();
           batch != totals.batches.end() && batch->first.first < now_ / kBatchInterval;
           batch = totals.batches.erase(batch)) {
        const std::size_t frame_count = (batch->second + 1399) / 1400;
        add_airtime(totals.airtimes_s, batch->first.second,
                    compute_airtime_s(batch->second) + static_cast<double>(frame_count) * compute_airtime_s(59) -
                        compute_airtime_s(0));
      }
    }
  }

  void print_results() {
    const double steady_s = to_seconds(kCutStart - kSteadyStart);
    for (NodeIndex index = 4; index < nodes_.size(); ++index) {
      samples_["beacon_airtime"].push_back(beacon_airtimes_s_[index] / steady_s);
      for (std::size_t policy = 0; policy < positions_.size(); ++policy) {
        const std::string name = fmt::format("position_{}_{}", kPositionIntervals[policy].first / 1s,
                                             kPositionIntervals[policy].second / 1s);
        samples_[name + "_airtime"].push_back(positions_[policy].airtimes_s[index] / steady_s);
        for (NodeIndex listener = 0; listener < nodes_.size() && index % 7 == 0; ++listener) {
          const bool is_local = listener < kPostCount || nodes_[listener].mesh == nodes_[index].mesh;
          samples_[name + (is_local ? "_local_age_s" : "_far_age_s")].push_back(
              to_seconds(positions_[policy].ages[index].get_max_age(listener)));
        }
      }
    }
    counts_["node_count"] = static_cast<double>(nodes_.size());
    for (std::size_t variant = 0; variant < kVariants.size(); ++variant) {
      const VoiceTotals& totals = voice_[variant];
      const std::string name = kVariants[variant].name;
      counts_[name + "_broadcasts"] = totals.broadcast_count / totals.packet_count;
      counts_[name + "_unicasts"] = totals.unicast_count / totals.packet_count;
      counts_[name + "_on_time"] = totals.on_time_count / totals.counted_count;
      counts_[name + "_proven"] = totals.proven_count / totals.provable_count;
      double& worst = counts_[name + "_worst"] = 1;
      for (const auto& [index, counts] : totals.listeners) worst = std::min(worst, counts.first / counts.second);
    }
    for (const auto& [name, value] : counts_) fmt::print("{} {:.6g}\n", name, value);
    for (const auto& [name, values] : samples_) {
      const auto count = static_cast<double>(values.size());
      fmt::print("{0}.count {1}\n{0}.mean {2:.4g}\n{0}.p50 {3:.4g}\n{0}.p99 {4:.4g}\n{0}.max {5:.4g}\n", name, count,
                 std::reduce(values.begin(), values.end()) / std::max(count, 1.0), compute_quantile(values, 0.5),
                 compute_quantile(values, 0.99), compute_quantile(values, 1));
    }
  }

  const Scenario& scenario_;
  TreeOptions options_;
  Motion motion_;
  Random random_{scenario_.seed};
  LabTime now_{};
  EventQueue queue_{0s};
  std::vector<Node> nodes_;
  const MediumSpec* lte_ = nullptr;
  const MediumSpec* cut_mesh_ = nullptr;
  std::optional<RouteGraph> graph_;
  NodeList victims_;
  std::set<NodeIndex> joining_nodes_;
  std::map<NodeIndex, CommandSource> command_sources_;
  std::vector<double> beacon_airtimes_s_;
  std::array<VoiceTotals, kVariants.size()> voice_;
  std::array<PositionTotals, kPositionIntervals.size()> positions_;
  std::map<std::string, double> counts_;
  std::map<std::string, std::vector<double>> samples_;
};

}  // namespace
}  // namespace kestrel::lab

int main(int argument_count, char** arguments) {
  KESTREL_CHECK(argument_count == 4);
  const auto scenario = kestrel::lab::load_scenario({.path = arguments[1]});
  KESTREL_CHECK(scenario);
  kestrel::lab::Study(*scenario, {.forwarder_bonus = std::chrono::milliseconds(std::stoi(arguments[2])),
                                  .elects_mesh_root = std::stoi(arguments[3]) != 0})
      .run_study();
}
