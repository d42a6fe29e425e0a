#include "engine/connection/contact_checker.hpp"

namespace kestrel {
namespace {

// A shorter gap between frames belongs to traffic, and not to keepalives.
constexpr Duration kMinIdleGap = 400ms;
// Spans two lost keepalives.
constexpr int kMissedGapCount = 3;
constexpr Duration kMinUnexpectedSilence = 4s;

}  // namespace

TimePoint get_last_receive_time(const ConnectionState& state) {
  TimePoint time = kDistantPast;
  for (const auto& inbound : state.inbound_paths) {
    if (inbound) time = std::max(time, inbound->receive_time);
  }
  return time;
}

bool is_on_silent_link(const PeerPath& path, TimePoint now) {
  return path.link.get_first_hop_link().silence.is_silent(now);
}

TimePoint get_unanswered_time(const ConnectionState& state) {
  TimePoint failure_time = kDistantPast;
  for (const auto& path : state.paths) {
    if (path->is_alive() || !path->can_send() || path->link.is_relayed() || is_on_silent_link(*path, state.get_now())) {
      continue;
    }
    failure_time = std::max(failure_time, path->model.liveness.get_last_failure_time());
  }
  if (failure_time == kDistantPast) return kNever;
  const TimePoint receive_time = get_last_receive_time(state);
  return receive_time < failure_time ? std::max(failure_time, receive_time + kMinIdleGap) : kNever;
}

void ContactChecker::update_evidence() {
  const TimePoint previous_time = std::exchange(receive_time_, get_last_receive_time(state_));
  if (previous_time != kDistantPast && receive_time_ - previous_time >= kMinIdleGap) {
    idle_gap_ = std::max(receive_time_ - previous_time, idle_gap_ - idle_gap_ / 8);
  }
  unanswered_time_ = get_unanswered_time(state_);
  for (const auto& path : state_.paths) {
    path->link.silence.add_answer(path->model.liveness.get_progress_time());
    if (const TimePoint time = get_probe_time(*path); time > state_.get_now()) state_.schedule_wakeup(time);
  }
}

TimePoint ContactChecker::get_probe_time(const PeerPath& path) const {
  if (!path.is_alive()) return kNever;
  const TimePoint send_time = path.model.liveness.get_send_time();
  if (unanswered_time_ != kNever) return send_time < unanswered_time_ ? unanswered_time_ : kNever;
  // A hub hears each spoke far more often than it probes it. Between equal peers a pause is no evidence: both wait for
  // turns of the overhead budget, which a queue makes rarer.
  if (std::size_t{2} * path.remote_peer_count >= path.link.get_overhead_budget().get_peer_count()) return kNever;
  // A pause is weak evidence, so it costs only cheap links.
  const TimePoint time = receive_time_ + std::max(kMinUnexpectedSilence, kMissedGapCount * idle_gap_);
  const bool is_cheap = !path.link.get_settings().is_metered && !path.link.is_serial() && !path.link.is_relayed();
  return idle_gap_ > 0us && is_cheap && send_time <= receive_time_ ? time : kNever;
}

}  // namespace kestrel
