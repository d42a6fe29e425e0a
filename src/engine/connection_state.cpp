#include "engine/connection_state.hpp"

#include "engine/clock_bound.hpp"

namespace kestrel {
namespace {

constexpr Duration kSuspectDuration = 1s;
// A queue in a provisional round trip must not make the receiver honor stretched deadlines.
constexpr Duration kProvisionalQueueAllowance = 250ms;
// Well above the loss of a radio, so a full queue is the likely cause.
constexpr double kMinOverflowLoss = 0.55;
// No drain pauses the urgent tier, and a few peers that each take this share of a link fill it.
constexpr double kMinSaturatingShare = 0.25;

// Returns how much of the minimum round trip the receiver discounts. A full queue has a constant delay, like a longer
// route, so on a path that has never been idle a rise of the minimum is discounted too.
Duration get_queue_allowance(const DelayEstimator& delay, TimePoint now) {
  if (delay.get_standing_queue() < kMinStandingQueue) {
    return delay.is_provisional(now) ? kProvisionalQueueAllowance : delay.get_standing_queue();
  }
  return kProvisionalQueueAllowance + delay.get_min_round_trip().value_or(0us) -
         delay.get_lowest_round_trip().value_or(0us);
}

}  // namespace

PeerPath::PeerPath(std::uint8_t path_id, std::uint64_t first_packet_number, Link& local_link,
                   ItemListener& item_listener)
    : id(path_id),
      link(local_link),
      listener(item_listener),
      model(first_packet_number, link.policer, *this,
            link.is_serial() ? 1 / (125 * link.get_settings().rate_kbit) : 0) {
  if (link.get_settings().type != LinkType::kUdp) endpoint.emplace();
  model.mtu.set_link_mtu(link.get_mtu());
}

void PeerPath::handle_item_outcome(const SentItem& item, std::uint64_t packet_number, bool has_arrived) {
  if (has_arrived && link.is_serial() && item.kind != SentItem::Kind::kAnnouncement) {
    compact_slots.acknowledge_record(item.flow, item.floor, packet_number);
  }
  listener.handle_item_outcome(*this, item, has_arrived);
}

PathState PeerPath::get_state(TimePoint now) const {
  if (is_alive()) return PathState::kAlive;
  return now - model.liveness.get_last_failure_time() < kSuspectDuration ? PathState::kSuspect : PathState::kDead;
}

Duration PeerPath::get_one_way_delay() const {
  return model.delay.get_min_round_trip().value_or(model.get_feedback_delay()) / 2 + model.delay.get_jitter();
}

// A reordered frame was counted as lost, and so counts as -1. The limit keeps one outage from dominating the average.
void InboundPath::check_saturation(std::uint64_t packet_number, std::size_t urgent_size, TimePoint now) {
  if (reverse == nullptr || !reverse->model.delay.is_provisional(now)) return;
  Path& model = reverse->model;
  const std::uint64_t largest = log.get_largest();
  const double lost_count =
      packet_number > largest ? std::min(8.0, static_cast<double>(packet_number - largest - 1)) : -1;
  update_average(lost_per_received, lost_count, 1.0 / 32);
  urgent_bytes.add_value(static_cast<double>(urgent_size), now);
  const double urgent_rate =
      std::max(urgent_bytes.get_rate(now), model.get_controller(Tier::kUrgent).get_send_rate(now));
  const auto is_saturated = [&](double capacity) {
    return capacity > 0 && urgent_rate > kMinSaturatingShare * capacity;
  };
  // The daemon paces a radio, so its load makes no queue in the link.
  if (lost_per_received > kMinOverflowLoss / (1 - kMinOverflowLoss) || model.loss.get_loss() > kMinOverflowLoss ||
      (!is_serial && (is_saturated(log.get_capacity()) || is_saturated(model.get_capacity())))) {
    model.delay.mark_saturated(now);
  }
}

// A path that has only ever worked in one direction is paired with the best path of the other direction, or counts
// twice if that one is slower.
std::optional<Duration> ConnectionState::estimate_round_trip(const PeerPath& path) const {
  const DelayEstimator& delay = path.model.delay;
  if (delay.get_min_round_trip()) return delay.get_min_round_trip();
  std::optional<Duration> round_trip;
  for (const auto& other : paths) {
    const DelayEstimator& other_delay = other->model.delay;
    if (delay.has_forward_delay() && other_delay.has_reverse_delay()) {
      keep_minimum(round_trip, delay.get_forward_base(node.now) + other_delay.get_reverse_base(node.now));
    }
    if (delay.has_reverse_delay() && other_delay.has_forward_delay()) {
      keep_minimum(round_trip, delay.get_reverse_base(node.now) + other_delay.get_forward_base(node.now));
    }
    for (const PathDirection direction : {PathDirection::kForward, PathDirection::kReverse}) {
      if (const auto estimate = delay.estimate_one_way_delay(other_delay, direction, node.now)) {
        keep_minimum(round_trip, 2 * *estimate);
      }
    }
  }
  return round_trip;
}

bool ConnectionState::is_fast(const PeerPath& path, TrafficClass traffic_class, Duration queue_allowance) const {
  if (path.link.is_serial() && traffic_class != TrafficClass::kCommand) return false;
  return (estimate_round_trip(path).value_or(0us) - queue_allowance) / 2 <=
         get_max_fast_delay(node.get_class(traffic_class));
}

bool ConnectionState::is_fast(const InboundPath& path, TrafficClass traffic_class) const {
  if (path.reverse == nullptr) return !path.is_serial || traffic_class == TrafficClass::kCommand;
  const DelayEstimator& delay = path.reverse->model.delay;
  if (is_fast(*path.reverse, traffic_class, get_queue_allowance(delay, node.now))) return true;
  // A standing queue can inflate the round trip for any length of time. One frame that arrived quickly disproves it.
  if (path.is_serial || !delay.has_reverse_delay()) return false;
  const std::optional<Duration> offset_bound = get_offset_bound(traffic_class);
  return offset_bound &&
         delay.get_reverse_base(node.now) + *offset_bound <= get_max_fast_delay(node.get_class(traffic_class));
}

std::optional<Duration> ConnectionState::get_offset_bound(TrafficClass traffic_class) const {
  return compute_offset_bound(*this, traffic_class, PathDirection::kReverse);
}

std::optional<Duration> ConnectionState::get_reverse_offset_bound(TrafficClass traffic_class) const {
  return compute_offset_bound(*this, traffic_class, PathDirection::kForward);
}

// Three one-way delays allow for the time to notice the failure, the transit and the clock uncertainty.
std::optional<Duration> ConnectionState::get_stretched_deadline(TrafficClass traffic_class) const {
  std::optional<Duration> delay;
  for (const auto& path : paths) {
    if (!is_fast(*path, traffic_class) && (!path->link.is_serial() || traffic_class != TrafficClass::kVideo)) {
      // The slowest known path counts, so that both ends agree whichever of them are alive.
      delay = std::max(delay.value_or(0us), estimate_round_trip(*path).value_or(0us) / 2);
    }
  }
  if (!delay) return std::nullopt;
  const ClassSettings& settings = node.get_class(traffic_class);
  return std::min(settings.max_deadline, settings.deadline + std::max(3 * *delay, 2 * settings.deadline));
}

}  // namespace kestrel
