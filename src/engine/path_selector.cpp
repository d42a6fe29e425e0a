#include "engine/path_selector.hpp"

namespace kestrel {
namespace {

// A queue on a shared link delays everyone, so it weighs more than the same delay of propagation.
constexpr double kCongestionPriceFactor = 11;
constexpr Duration kMeteredPrice = 60ms;
constexpr Duration kFlappingPrice = 100ms;
// A path is chosen by price only while it leaves this much time for a repair.
constexpr Duration kRepairReserve = 65ms;
constexpr double kBulkPriceFactor = 16;
// A shard with time for only one more attempt still prefers an idle path, but less.
constexpr double kUrgentPriceFactor = 0.3;

constexpr Duration kFinalReserve = 25ms;
constexpr Duration kFullWindowWait = 40ms;

// With this much time for a queue on one of several paths, a command rarely meets too long a queue on all of them.
constexpr Duration kMinCommandSlack = 30ms;
// Covers the interval of sparse commands, such as a heartbeat.
constexpr Duration kCommandProtectionTime = 10s;

// Each silent failure can cost a frame, so a path that has failed more than once recently is a last choice.
Duration get_flapping_price(const PeerPath& path, TimePoint now) {
  return scale_duration(kFlappingPrice, std::clamp(path.model.liveness.count_recent_failures(now) - 1, 0.0, 1.0));
}

// Elastic traffic uses only the best rank that has a live path.
int get_elastic_rank(const PeerPath& path) {
  if (path.link.is_serial()) return 2;
  return path.link.get_settings().is_metered ? 1 : 0;
}

}  // namespace

const ClassPaths& PathSelector::get_paths(TrafficClass traffic_class) {
  ClassPaths& paths = paths_[to_index(traffic_class)];
  if (!std::exchange(is_cached_[to_index(traffic_class)], true)) {
    paths = is_real_time(traffic_class) ? list_real_time_paths(traffic_class) : list_elastic_paths();
  }
  return paths;
}

ClassPaths PathSelector::list_real_time_paths(TrafficClass traffic_class) const {
  const TimePoint now = state_.get_now();
  const std::optional<Duration> offset_bound = state_.get_reverse_offset_bound(traffic_class);
  ClassPaths paths{.stretched_deadline = state_.get_stretched_deadline(traffic_class)};
  decltype(paths.usable) slow;
  bool has_suspect_path = false;
  for (const auto& path : state_.paths) {
    if (!path->can_send() || (path->link.is_serial() && traffic_class == TrafficClass::kVideo)) continue;
    const bool is_fast = state_.is_fast(*path, traffic_class);
    if (is_fast) paths.fast_alive_time = std::max(paths.fast_alive_time, path->model.get_acknowledged_send_time());
    if (!path->is_alive()) {
      if (is_fast) paths.failed_fast.push_back(path.get());
      has_suspect_path |= is_fast && path->get_state(now) == PathState::kSuspect;
      continue;
    }
    const DelayEstimator& delay = path->model.delay;
    const Duration base = offset_bound ? delay.get_forward_base(now) + *offset_bound : path->model.get_feedback_delay();
    (is_fast ? paths.usable : slow)
        .push_back({path.get(), base + delay.get_jitter() + kDeliveryMargin, path->model.estimate_queue_delay(now),
                    path->model.estimate_stall_delay(now)});
  }
  // Video would flood a slow path at every fade, so it waits until the failure is certain.
  if (paths.usable.empty() && !slow.empty() && paths.stretched_deadline &&
      !(traffic_class == TrafficClass::kVideo && has_suspect_path)) {
    paths.usable = std::move(slow);
    paths.is_stretched = true;
  }
  return paths;
}

ClassPaths PathSelector::list_elastic_paths() const {
  int best_rank = INT_MAX;
  for (const auto& path : state_.paths) {
    if (path->is_alive()) best_rank = std::min(best_rank, get_elastic_rank(*path));
  }
  ClassPaths paths;
  for (const auto& path : state_.paths) {
    // A fade must not spill onto a metered link.
    if (path->get_state(state_.get_now()) == PathState::kSuspect && get_elastic_rank(*path) < best_rank) return {};
    if (!path->is_alive() || get_elastic_rank(*path) != best_rank) continue;
    paths.usable.push_back({path.get(), path->get_one_way_delay(), path->model.estimate_queue_delay(state_.get_now()),
                            path->model.estimate_stall_delay(state_.get_now())});
  }
  return paths;
}

void PathSelector::protect_command_paths() {
  const ClassPaths paths = list_real_time_paths(TrafficClass::kCommand);
  const Duration max_delay = state_.node.get_class(TrafficClass::kCommand).deadline - kMinCommandSlack;
  const auto has_slack = [&](const PathOption& option) { return option.base_delay <= max_delay; };
  if (paths.is_stretched || (paths.usable.size() > 1 && std::ranges::any_of(paths.usable, has_slack))) return;
  for (const PathOption& option : paths.usable) {
    option.path->model.avoid_queue_until(state_.get_now() + kCommandProtectionTime);
  }
}

std::string_view PathSelector::get_avoidance_reason(const PeerPath& path, TrafficClass traffic_class) {
  const ClassPaths& paths = get_paths(traffic_class);
  if (std::ranges::find(paths.usable, &path, &PathOption::path) != paths.usable.end()) return "";
  if (!path.link.is_up()) return "the link is down";
  if (!path.endpoint) return "the peer's endpoint is unknown";
  if (!path.is_alive()) return "the peer does not answer";
  if (path.link.is_serial() && traffic_class != TrafficClass::kCommand) return "the radio is kept for commands";
  if (is_real_time(traffic_class)) return "too slow for the deadline";
  return "the link is metered";
}

Duration PathSelector::get_price(const PeerPath& path) {
  return std::min<Duration>(scale_duration(path.model.get_contention(), kCongestionPriceFactor), 200ms) +
         (path.link.get_settings().is_metered ? kMeteredPrice : 0us);
}

double PathSelector::get_rate(const PeerPath& path, TrafficClass traffic_class) const {
  if (path.link.is_serial() || !state_.node.settings.controls_congestion) return path.link.get_rate();
  return std::min(path.link.get_rate(), path.model.get_controller(get_tier(traffic_class)).get_rate());
}

double PathSelector::get_nominal_rate(const PeerPath& path, TrafficClass traffic_class) const {
  if (path.link.is_serial() || !state_.node.settings.controls_congestion) return path.link.get_rate();
  return std::min(path.link.get_rate(), path.model.get_controller(get_tier(traffic_class)).get_nominal_rate());
}

// A serial link has one rate for all tiers, which Link controls.
TimePoint PathSelector::get_ready_time(PeerPath& path, TrafficClass traffic_class) {
  if (path.link.is_serial() || !state_.node.settings.controls_congestion) return kDistantPast;
  // If the path has slowed down, more video would block the commands, which have no other.
  if (traffic_class == TrafficClass::kVideo && path.model.is_window_overdue(state_.get_now()) &&
      get_paths(TrafficClass::kCommand).usable.size() == 1) {
    return kNever;
  }
  return path.model.get_ready_time(get_tier(traffic_class), state_.node.drain_schedule, state_.get_now());
}

bool PathSelector::acquire_path(PeerPath& path, TrafficClass traffic_class) {
  const TimePoint now = state_.get_now();
  if (const TimePoint ready_time = get_ready_time(path, traffic_class); ready_time > now) {
    if (ready_time != kNever) path.model.get_controller(get_tier(traffic_class)).mark_backlogged(now);
    state_.schedule_wakeup(ready_time);
    return false;
  }
  if (path.link.get_ready_time(traffic_class) <= now) return true;
  path.link.add_waiter(state_.peer, traffic_class);
  return false;
}

PathChoice PathSelector::choose_path(const PathRequest& request) {
  struct Candidate {
    const PathOption* option;
    Duration cost;
    Duration slack;
  };
  const TimePoint now = state_.get_now();
  absl::InlinedVector<Candidate, kMaxPathsPerPeer> candidates;
  bool is_feasible = false;
  for (const PathOption& option : get_paths(request.traffic_class).usable) {
    PeerPath& path = *option.path;
    if (request.required_link.value_or(path.link.get_id()) != path.link.get_id() ||
        writer_.get_max_record_size(path, request.traffic_class) < request.min_record_size) {
      continue;
    }
    const TimePoint ready_time =
        std::max({now, get_ready_time(path, request.traffic_class), path.link.get_ready_time(request.traffic_class)});
    const double capacity = path.model.get_capacity();
    const Duration delay = option.get_delay() + (ready_time == kNever ? kFullWindowWait : ready_time - now) +
                           (capacity > 0 ? from_seconds(static_cast<double>(request.size) / capacity) : 0us);
    if (now + option.base_delay > request.deadline) continue;
    is_feasible |= request.deadline - now - delay > -20ms || request.traffic_class != TrafficClass::kVideo;
    const Duration slack = request.deadline - now - delay - option.stall_delay;
    Duration cost = delay + option.stall_delay + (path.id == request.avoided_path_id ? request.avoidance_penalty : 0us);
    // Bulk is in no hurry, so it takes a contended path only once the others have been full for a while.
    if (request.traffic_class == TrafficClass::kBulk && request.backlog_duration > 0us) {
      cost += scale_duration(get_price(path), kBulkPriceFactor);
    }
    if (is_real_time(request.traffic_class)) {
      const Duration price = get_price(path) + get_flapping_price(path, now);
      cost += slack > kRepairReserve ? price
                                     : (slack > kFinalReserve ? 400ms + scale_duration(price, kUrgentPriceFactor) : 1s);
    }
    candidates.push_back({&option, cost, slack});
  }
  std::ranges::sort(candidates, {}, &Candidate::cost);
  // An estimate of the queue may be stale, so a packet that seems late still takes its best chance.
  if (!is_feasible) return {};

  // The backlog fills the paths in order of cost.
  double total_rate = 0;
  double backlog_bytes = static_cast<double>(request.backlog_bytes);
  Duration level = candidates.front().cost;
  Duration slack = Duration::max();
  for (const Candidate& candidate : candidates) {
    if (total_rate > 0) {
      const Duration drain_time = std::max(from_seconds(backlog_bytes / total_rate), request.backlog_duration);
      const bool is_needed = drain_time > candidate.cost - level ||
                             (drain_time > slack - kRepairReserve && drain_time > slack - candidate.slack);
      if (request.needs_best_path || candidate.slack < 0us || !is_needed) break;
      backlog_bytes = std::max(0.0, backlog_bytes - total_rate * std::min(0.2, to_seconds(candidate.cost - level)) / 2);
    }
    if (acquire_path(*candidate.option->path, request.traffic_class)) return {candidate.option, true};
    total_rate += get_rate(*candidate.option->path, request.traffic_class);
    level = candidate.cost;
    slack = std::min(slack, candidate.slack);
  }
  return {nullptr, true};
}

}  // namespace kestrel
