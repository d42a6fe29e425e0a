// The members of Peer that derive its Demand, and the pace of retries from that.
#include "engine/node/peer.hpp"

namespace kestrel {
namespace {

constexpr Duration kRecentTrafficLifetime = 30s;
// The bulk channel of a new connection sends less than this without any message.
constexpr std::uint64_t kMaxGreetingSize = 256;
// Enough for a route search, an exchange of certificates and a handshake over the longest route.
constexpr Duration kMaxHeldDemandDuration = 10s;
// Retries keep their usual pace for this long, and their interval then grows by a quarter of the further absence.
constexpr Duration kRetryBackoffDelay = 120s;
constexpr Duration kMaxRetryInterval = 900s;

}  // namespace

TimePoint Peer::get_demand_time(const HeldPacket& packet) const {
  const TimePoint end_time = std::min(get_expiry_time(packet), packet.ingress_time + kMaxHeldDemandDuration);
  return std::min(node_.now, end_time - kWaitingDataLifetime);
}

// A packet that waits for the first handshake counts as offered for as long as it is worth delivering.
TimePoint Peer::get_offer_time(TrafficClass traffic_class) const {
  const std::size_t index = to_index(traffic_class);
  TimePoint time = offer_times_[index];
  if (!connection_) {
    for (const HeldPacket& packet : held_packets_) {
      if (packet.classification.traffic_class == traffic_class && time >= packet.ingress_time) {
        time = std::max(time, get_demand_time(packet));
      }
    }
    return time;
  }
  if (traffic_class != TrafficClass::kBulk ||
      counters_[index].offered_bytes - initial_bulk_bytes_ <= kMaxGreetingSize) {
    return time;
  }
  return std::max(time, connection_->get_state().offer_times[index]);
}

TimePoint Peer::get_unicast_time() const {
  TimePoint time = std::max(unicast_time_, get_offer_time(TrafficClass::kBulk));
  for (const HeldPacket& packet : held_packets_) time = std::max(time, get_demand_time(packet));
  return time;
}

Demand Peer::get_stored_demand() const {
  return node_.now - stored_demand_time_ < 3 * kBacklogReportInterval ? stored_demand_ : Demand::kNone;
}

Demand Peer::get_demand() const {
  TimePoint offer_time = kDistantPast;
  for (std::size_t index = 0; index < kClassCount; ++index) {
    offer_time = std::max(offer_time, get_offer_time(static_cast<TrafficClass>(index)));
  }
  if (node_.now - offer_time < kWaitingDataLifetime) return Demand::kTraffic;
  if (const Demand demand = get_stored_demand(); demand != Demand::kNone) return demand;
  // The release of a connection resets the use time.
  const bool has_recent_traffic =
      node_.now - offer_time < kRecentTrafficLifetime && (connection_ || is_used_within(kRecentTrafficLifetime));
  return has_recent_traffic || is_monitored() ? Demand::kContact : Demand::kNone;
}

// A post or a node with a dashboard must report the death of an idle peer. On every node, that would take a route for
// each pair that has ever met.
bool Peer::is_monitored() const {
  const bool monitors_fleet =
      node_.settings.role == Role::kPost || node_.settings.idle_peer_count >= node_.settings.max_certified_peer_count;
  return is_present() && !is_on_demand() && (is_pinned_ || (connection_ && (monitors_fleet || has_commands())));
}

// A backlog can wait for hours, so only its start counts as traffic, with that pace of handshakes and queries.
void Peer::report_stored_demand(Demand demand, Duration message_lifetime) {
  mark_used();
  const bool is_continued = demand <= get_stored_demand() && stranded_time_ != kNever;
  stored_demand_ = demand;
  stored_demand_time_ = node_.now;
  message_lifetime_ = message_lifetime;
  if (!is_reachable()) {
    if (is_continued) return;
    stranded_time_ = node_.now;
    return add_demand(TrafficClass::kBulk);
  }
  stranded_time_ = kNever;
  if (demand != Demand::kBacklog) return;
  // At the pace of an idle route's pings, a lossy one to a lost post would stay alive for over a minute.
  for (const auto& path : connection_->get_state().paths) {
    if (path->link.is_relayed() && path->is_alive() &&
        path->model.liveness.get_unacknowledged_age(node_.now) > kBacklogReportInterval) {
      connection_->request_ping(*path);
      schedule_pass();
    }
  }
}

std::optional<Duration> Peer::find_expiring_query_interval() const {
  if (stranded_time_ == kNever || !may_expire(get_stored_demand(), node_.now - stranded_time_, message_lifetime_)) {
    return std::nullopt;
  }
  return get_expiring_query_interval(message_lifetime_);
}

// The return of a certified peer shows in its announcements, its own handshakes or the answer to a look-up, and each
// ends the backoff. A pinned peer may be the only node that could answer one, and a command cannot wait for one.
Duration Peer::get_retry_interval() const {
  const Duration absence = node_.now - std::max({reach_time_, hint_time_, receive_time_});
  if (absence < kRetryBackoffDelay || !settings_.is_certified || is_pinned_ || has_commands() || get_waiting_class() ||
      find_expiring_query_interval()) {
    return 0us;
  }
  return std::min<Duration>((absence - kRetryBackoffDelay) / 4, kMaxRetryInterval);
}

}  // namespace kestrel
