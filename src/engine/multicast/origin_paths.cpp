#include "engine/multicast/origin_paths.hpp"

#include "engine/multicast/contention.hpp"
#include "engine/relay/relay_link.hpp"

namespace kestrel {
namespace {

// Above the error of the three delays.
constexpr Duration kMinDetourDelay = 10ms;
constexpr Duration kIdleProbeInterval = 400ms;
// Exceeds the interval of the origin's own pings on an unmetered path.
constexpr Duration kMaxOneWaySilence = 1500ms;

// An idle route is measured only every few minutes, and the repeater measures its first hop with each packet.
bool is_alternative(const ConnectionState& state, const PeerPath& path, TrafficClass traffic_class, NodeTag repeater) {
  const auto* route = dynamic_cast<const RelayLink*>(&path.link);
  return route == nullptr || (route->get_last_relay() != repeater && state.is_fast(path, traffic_class));
}

// The origin reports the failures only of paths that it uses, so this node's pings have to show them.
bool is_working(const InboundPath& inbound, bool can_wait, TimePoint now) {
  const PeerPath& path = *inbound.reverse;
  if (path.is_alive()) return true;
  // Only the way back may have failed.
  if (inbound.receive_time > std::max(path.model.liveness.get_last_failure_time(), now - kMaxOneWaySilence)) {
    return true;
  }
  // A rise of the delay fails an idle path at its first probes, so the failure must last before it extends a deadline.
  const Duration silence = path.model.liveness.get_unacknowledged_age(now);
  return can_wait && path.can_send() && path.get_state(now) == PathState::kSuspect && silence > 0us &&
         silence < kConfirmationTime;
}

PathDelays list_unconfirmed_delays(const ConnectionState& state) {
  PathDelays delays;
  for (std::uint8_t path_id = 0; path_id < kPathIdCount; ++path_id) {
    if (const InboundPath* inbound = state.inbound_paths[path_id].get()) {
      delays.push_back({inbound->reference.get_value(state.get_now()), false, inbound->is_serial, path_id});
    }
  }
  return delays;
}

}  // namespace

OriginPaths::OriginPaths(Connection& connection, const GroupPacket& packet, const Repeat& repeat, bool can_wait)
    : connection_(connection), state_(connection.get_state()), repeat_(repeat) {
  const TimePoint now = state_.get_now();
  const std::optional<OffsetBounds> bounds = state_.clock.get_inbound_bounds(now);
  if (!bounds) return;
  policy_ = state_.make_policy(packet.traffic_class, *bounds);
  ingress_time_ = packet.origin->expand_origin_time(repeat.delivery.ingress_time - bounds->delay);
  // A rise that the two hops have confirmed, and that a path's last frame met too, is that of a link that they share.
  PathDelays delays = state_.list_inbound_delays(*policy_, ingress_time_, now, repeat.delay_rise);
  // The origin reports a path as failed behind a queue too. Without a second path, only the pings can tell.
  if (delays.empty()) delays = list_unconfirmed_delays(state_);
  discount_stalls(state_, *policy_, delays);
  for (const PathDelay& delay : delays) {
    const InboundPath& inbound = *state_.inbound_paths[delay.path_id];
    if (inbound.reverse != nullptr && !delay.is_serial &&
        is_alternative(state_, *inbound.reverse, packet.traffic_class, repeat.repeater) &&
        is_working(inbound, can_wait, now)) {
      delays_.push_back(delay);
    }
  }
  std::ranges::sort(delays_, {}, &PathDelay::reference);
}

TimePoint OriginPaths::compute_expiry_time(std::span<const PathDelay> delays) const {
  if (delays.empty()) return kNever;
  return std::max(repeat_.min_expiry_time, ingress_time_ + policy_->compute_limit(delays).raw_age);
}

bool OriginPaths::is_detour() const {
  if (delays_.empty()) return false;
  const Duration base_delay = state_.inbound_paths[delays_.front().path_id]->reference.get_base(state_.get_now());
  return repeat_.min_arrival_time > ingress_time_ + base_delay + kMinDetourDelay ||
         repeat_.min_arrival_time + repeat_.delay_rise > compute_expiry_time();
}

absl::InlinedVector<const InboundPath*, kPathIdCount> OriginPaths::list_quicker_paths() const {
  absl::InlinedVector<const InboundPath*, kPathIdCount> paths;
  for (std::span delays = std::span(delays_); compute_expiry_time(delays) <= state_.get_now();
       delays = delays.subspan(1)) {
    paths.push_back(state_.inbound_paths[delays.front().path_id].get());
  }
  return paths;
}

bool OriginPaths::has_working_quicker_path() const {
  return std::ranges::any_of(list_quicker_paths(), [&](const InboundPath* inbound) {
    return state_.get_now() - inbound->receive_time < kConfirmationTime;
  });
}

bool OriginPaths::request_ping(PeerPath& path, Duration interval) {
  if (state_.get_now() - path.model.liveness.get_send_time() < interval) return false;
  connection_.request_ping(path);
  return true;
}

bool OriginPaths::probe_quicker_paths() {
  bool has_ping = false;
  for (const InboundPath* inbound : list_quicker_paths()) {
    has_ping |= request_ping(*inbound->reverse, kOriginProbeInterval);
  }
  return has_ping;
}

bool OriginPaths::probe_idle_paths() {
  bool has_ping = false;
  for (const auto& path : state_.paths) {
    if (path->link.is_serial() || path->link.is_relayed() || !path->can_send()) continue;
    has_ping |= request_ping(*path, kIdleProbeInterval);
  }
  return has_ping;
}

}  // namespace kestrel
