#include "engine/path_prober.hpp"

#include <fmt/core.h>

#include "engine/stretch_guard.hpp"

namespace kestrel {
namespace {

constexpr Duration kIdleInterval = 1200ms;
// Within the shortest common NAT timeouts, and about 1 MB a day.
constexpr Duration kMeteredIdleInterval = 25s;
// The hops of a relayed route keep their own NAT mappings.
constexpr Duration kDormantRouteInterval = 240s;
constexpr Duration kFailoverInterval = 50ms;
constexpr Duration kDetectionInterval = 12ms;
constexpr Duration kFastEvidenceInterval = 20ms;
constexpr Duration kSlowEvidenceInterval = 105ms;
constexpr std::size_t kTrainFrameSize = 1200;
// Commands wait behind a train, so it is shorter on a path that they depend on.
constexpr Duration kTrainDuration = 20ms;
constexpr Duration kShortTrainDuration = 8ms;

}  // namespace

void PathProber::request_pings() {
  for (Schedule& schedule : schedules_) schedule.is_ping_requested = true;
}

void PathProber::check_paths() {
  const TimePoint now = state_.get_now();
  const bool has_resumed = std::exchange(resume_time_, state_.node.resume_time) != state_.node.resume_time;
  for (const auto& path : state_.paths) {
    if (has_resumed) path->model.liveness.excuse_silence(resume_time_);
    path->model.mtu.set_link_mtu(path->link.get_mtu());
    if (!path->can_send() && path->model.liveness.is_alive()) path->model.mark_failed(now);
    state_.schedule_wakeup(path->model.check_liveness(now));
    log_state_change(*path);
  }
}

void PathProber::log_state_change(const PeerPath& path) {
  const PathState path_state = path.get_state(state_.get_now());
  bool& is_logged_alive = schedules_[path.id].is_logged_alive;
  if (path_state == PathState::kSuspect || is_logged_alive == (path_state == PathState::kAlive)) return;
  is_logged_alive = !is_logged_alive;
  state_.node.log_event(fmt::format("peer {}: the path on link {} is {}", state_.peer_name,
                                    path.link.get_settings().name, kPathStateNames[to_index(path_state)]));
}

bool PathProber::has_recent_offer(TrafficClass last_class, Duration age) const {
  const auto& times = state_.offer_times;
  return state_.get_now() - *std::max_element(times.begin(), times.begin() + to_index(last_class) + 1) < age;
}

// A receiver that holds a stretched packet takes an idle fast path for a failed one, and an idle slow path for a
// stopped sender. Returns the longest silence of `path` that misleads it in neither way.
Duration PathProber::get_evidence_interval(const PeerPath& path) const {
  Duration interval = Duration::max();
  for (std::size_t index = 0; index < kRealTimeClassCount; ++index) {
    const auto traffic_class = static_cast<TrafficClass>(index);
    const Duration duration = StretchGuard::get_evidence_duration(state_.node.get_class(traffic_class).deadline);
    if (state_.stretch_times[index] + duration <= state_.get_now()) continue;
    interval = std::min(interval, state_.is_fast(path, traffic_class) ? kFastEvidenceInterval : kSlowEvidenceInterval);
  }
  return interval;
}

TimePoint PathProber::get_ping_time(const PeerPath& path, const Needs& needs) const {
  const TimePoint now = state_.get_now();
  const Liveness& liveness = path.model.liveness;
  const bool is_slow = path.get_one_way_delay() > kSlowPathDelay && path.model.delay.has_forward_delay();
  const bool is_metered = path.link.get_settings().is_metered;
  const bool is_needed = needs.is_every_path_overdue && (has_recent_offer(TrafficClass::kVoice, 1s) ||
                                                         now - state_.offer_times[to_index(TrafficClass::kVideo)] < 1s);
  const bool carries_video =
      now - state_.offer_times[to_index(TrafficClass::kVideo)] < 1s && !is_slow && !path.link.is_serial();
  const Duration min_interval = path.link.is_serial() ? (path.link.get_settings().is_multipoint ? 400ms : 100ms) : 0ms;
  // A failed path may be an MTU black hole, so a large frame does not replace its ping.
  const TimePoint ping_time = schedules_[path.id].ping_time;
  const TimePoint send_time =
      !liveness.is_alive() && path.large_frame_time > ping_time ? ping_time : liveness.get_send_time();
  const auto get_time = [&](Duration interval) { return send_time + std::max(interval, min_interval); };
  const Duration idle_interval = scale_duration(
      is_metered ? (path.link.is_relayed() ? kDormantRouteInterval : kMeteredIdleInterval) : kIdleInterval,
      1 - 0.2 * schedules_[path.id].phase);

  if (!liveness.is_alive()) {
    const Duration outage = now - std::max(liveness.get_last_failure_time(), state_.start_time);
    if (outage < 1500ms && (is_needed || carries_video || !path.model.delay.has_forward_delay())) {
      return get_time(kFailoverInterval);
    }
    if (needs.is_every_path_overdue && has_recent_offer(TrafficClass::kVideo, 2s) &&
        (outage < 5s || has_recent_offer(TrafficClass::kCommand, 1s))) {
      return get_time(kFailoverInterval);
    }
    if (outage < 3s) return get_time(150ms);
    return get_time(has_recent_offer(TrafficClass::kBulk, 2s) && (!is_metered || needs.is_every_path_overdue)
                        ? 300ms
                        : idle_interval);
  }
  const bool is_loaded = path.model.get_send_rate(now) > 100'000;
  // Behind a long queue, more pings would only make it longer.
  const Duration overdue_interval =
      ((is_needed || is_loaded) && !is_slow ? kDetectionInterval : 150ms) + 2 * path.model.get_contention();
  const TimePoint overdue_ping_time = std::max(
      {liveness.get_overdue_time(), ping_time + std::max(overdue_interval, min_interval),
       std::min(get_time(overdue_interval), liveness.get_overdue_time() + 2 * overdue_interval + min_interval)});
  Duration interval = idle_interval;
  if (path.model.get_controller(Tier::kElastic).is_active(now)) interval = 450ms;
  // Hundreds of shed streams can wait for one link, and their pings must not fill it.
  const bool is_waiting =
      needs.is_shedding && path.model.get_contention() > 1ms && path.model.get_send_rate(now) < 10'000;
  if (carries_video && !is_metered) interval = is_waiting ? 800ms : 200ms;
  if (path.model.delay.needs_samples()) interval = 70ms;
  interval = std::min(interval, get_evidence_interval(path));
  return std::min(overdue_ping_time, get_time(interval));
}

TimePoint PathProber::get_drain_probe_time(const PeerPath& path) const {
  const TimePoint now = state_.get_now();
  const Schedule& schedule = schedules_[path.id];
  const DrainSchedule::Drain drain = state_.node.drain_schedule.get_next_drain(now);
  if (path.link.is_serial() || !path.is_alive() || drain.end - schedule.drain_probe_time < 500ms) return kNever;
  for (const Tier tier : {Tier::kVideo, Tier::kElastic}) {
    if (path.model.get_controller(tier).is_active(now) && path.model.get_pause_duration(tier, drain, now) > 0us) {
      return drain.end - 1ms - scale_duration(8ms, schedule.phase);
    }
  }
  return kNever;
}

void PathProber::send_ping(PeerPath& path, const Needs& needs) {
  const TimePoint now = state_.get_now();
  Schedule& schedule = schedules_[path.id];
  const TimePoint drain_probe_time = get_drain_probe_time(path);
  const TimePoint ping_time = schedule.is_ping_requested ? now : std::min(drain_probe_time, get_ping_time(path, needs));
  if (ping_time > now) return state_.schedule_wakeup(ping_time);
  if (path.link.is_serial() && !selector_.acquire_path(path, TrafficClass::kCommand)) return;

  // One missing acknowledgement is ordinary loss. After a second, the peer's way back may have failed.
  const Liveness& liveness = path.model.liveness;
  const bool is_overdue = liveness.get_overdue_time() <= std::exchange(schedule.ping_time, now);
  const bool is_drain_probe = drain_probe_time <= now;
  if (is_drain_probe) schedule.drain_probe_time = now;
  writer_.reserve_space(path, kMaxControlRecordSize);
  writer_.append_ping(path, {is_overdue},
                      is_drain_probe && state_.node.drain_schedule.get_next_drain(now).includes_video);
  // A learned endpoint may be stale while the configured one works.
  const bool tries_configured = path.get_state(now) == PathState::kDead && path.configured_endpoint &&
                                path.configured_endpoint != path.endpoint && schedule.phase < 0.5;
  writer_.flush_frame(path, tries_configured ? &*path.configured_endpoint : nullptr);
  schedule.is_ping_requested = false;
  schedule.phase = state_.node.jitter.draw_uniform();
  state_.schedule_wakeup(get_ping_time(path, needs));
}

// Measures a path that video may need but is not filling, so that a failover starts at the right rate.
void PathProber::send_train(PeerPath& path, const Needs& needs) {
  const TimePoint now = state_.get_now();
  Schedule& schedule = schedules_[path.id];
  const double capacity = path.model.get_capacity();
  const bool is_urgent = capacity == 0 || needs.is_shedding;
  const bool is_slow = path.model.get_controller(Tier::kVideo).get_nominal_rate() < 2 * needs.video_demand;
  const bool is_short = capacity > 0 && path.model.avoids_queue(now);
  const double train_bytes = capacity * to_seconds(is_short ? kShortTrainDuration : kTrainDuration);
  const double frame_count = capacity > 0 ? std::clamp(train_bytes / kTrainFrameSize, 3.0, 10.0) : 6;
  const std::size_t frame_size =
      is_short ? std::clamp(static_cast<std::size_t>(train_bytes / 3), kMinTrainFrameSize, kTrainFrameSize)
               : kTrainFrameSize;
  const Duration interval =
      std::max<Duration>(is_urgent ? 80ms : (is_slow ? 250ms : 1s),
                         from_seconds(frame_count * kTrainFrameSize / (0.08 * needs.video_demand)));
  if (now - schedule.train_time < (capacity > 0 ? interval : path.model.get_feedback_delay() + 100ms) ||
      (now - path.train_time < 60ms && !needs.is_shedding) ||
      std::max(path.model.get_congestion_level(), path.model.get_contention() / 2) > 5ms ||
      (capacity > 0 && path.model.get_controller(Tier::kVideo).get_nominal_rate() > 3 * needs.video_demand) ||
      (path.link.get_settings().is_metered && !is_urgent) || path.link.get_ready_time(TrafficClass::kVideo) > now) {
    return;
  }
  schedule.train_time = now;
  for (int index = 0; index < static_cast<int>(frame_count); ++index) {
    writer_.send_padding(path, std::min(frame_size, path.model.mtu.get_mtu()), Tier::kVideo);
  }
}

void PathProber::send_probes(double video_demand, bool is_shedding) {
  const TimePoint now = state_.get_now();
  // A slow path, or a serial one for anything but commands, does not make the fast ones dispensable.
  const bool has_only_commands =
      now - *std::max_element(&state_.offer_times[1], &state_.offer_times[kRealTimeClassCount]) > 1s;
  const bool is_every_path_overdue = std::ranges::none_of(state_.paths, [&](const auto& path) {
    return path->is_alive() && path->model.liveness.get_overdue_time() > now &&
           path->get_one_way_delay() < kSlowPathDelay && (has_only_commands || !path->link.is_serial());
  });
  const Needs needs{video_demand, is_shedding, is_every_path_overdue};
  for (const auto& path : state_.paths) {
    if (!path->can_send()) continue;
    send_ping(*path, needs);
    MtuProber& mtu = path->model.mtu;
    if (path->is_alive() && mtu.get_probe_time() <= now) {
      writer_.send_padding(*path, mtu.start_probe(path->model.get_feedback_delay(), now), std::nullopt);
    }
    if (path->is_alive()) state_.schedule_wakeup(mtu.get_probe_time());
    state_.schedule_wakeup(path->model.check_liveness(now));
  }
  if (video_demand == 0 || !state_.node.settings.controls_congestion) return;
  for (const PathOption& option : selector_.get_paths(TrafficClass::kVideo).usable) {
    send_train(*option.path, needs);
  }
}

}  // namespace kestrel
