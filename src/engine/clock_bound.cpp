#include "engine/clock_bound.hpp"

namespace kestrel {
namespace {

// A path that has never been idle has some queue in its lowest round trip. This much of it is harmless.
constexpr Duration kHiddenQueue = 12ms;
constexpr Duration kLongPathHiddenQueue = 100ms;
// The time for repeats that the quickest path must have: at least, and for the usual bound to suffice.
constexpr Duration kMinWindow = 8ms;
constexpr Duration kAmpleWindow = 20ms;
// Longer than the interval of the pings on an idle path.
constexpr Duration kInboundTimeout = 1500ms;
// Covers several lost pings, and is too short for drift to matter.
constexpr Duration kReferenceTimeout = 10s;

class OffsetBound {
 public:
  OffsetBound(const ConnectionState& state, TrafficClass traffic_class, PathDirection direction)
      : state_(state),
        traffic_class_(traffic_class),
        direction_(direction),
        settings_(state.node.get_class(traffic_class)),
        fraction_(state.node.settings.min_delay_fraction),
        now_(state.get_now()) {}

  [[nodiscard]] std::optional<Duration> compute_bound() const {
    std::optional<Duration> bound = compute_usual_bound();
    if (!bound || !is_real_time(traffic_class_) || fraction_ == 0) return bound;
    const PeerPath* quickest = find_quickest_path();
    if (quickest == nullptr ||
        *get_base(*quickest) + *bound + quickest->model.delay.get_jitter() + kAmpleWindow <= get_max_age()) {
      return bound;
    }
    keep_minimum(bound, compute_marginal_bound(*quickest));
    keep_minimum(bound, compute_one_way_bound(*quickest));
    return bound;
  }

 private:
  [[nodiscard]] Duration get_max_age() const { return settings_.deadline - kDeliveryMargin; }
  [[nodiscard]] std::optional<Duration> get_base(const PeerPath& path) const {
    return path.model.delay.get_base(direction_, now_);
  }

  // No frame of the opposite direction arrived before it was sent.
  [[nodiscard]] std::optional<Duration> get_causal_bound(const DelayEstimator& delay) const {
    if (direction_ == PathDirection::kForward) return delay.get_base(PathDirection::kReverse, now_);
    return delay.has_forward_delay() ? std::optional(delay.get_offset_bound(now_)) : std::nullopt;
  }

  [[nodiscard]] const PeerPath* find_quickest_path() const {
    const PeerPath* quickest = nullptr;
    for (const auto& path : state_.paths) {
      const DelayEstimator& delay = path->model.delay;
      const bool is_working = direction_ == PathDirection::kForward
                                  ? path->is_alive() && delay.has_forward_delay()
                                  : delay.has_reverse_sample_since(now_ - kInboundTimeout);
      if (is_working && (quickest == nullptr || get_base(*path) < get_base(*quickest))) quickest = path.get();
    }
    return quickest;
  }

  // The limit bounds the harm of a round trip that was measured behind a queue. Only a long path gets a higher one,
  // which it needs: a satellite is a fast path for positions, and with 25 ms every position on it would look late.
  [[nodiscard]] Duration get_assumed_delay(const PeerPath& path) const {
    const Duration deadline = settings_.deadline;
    const bool needs_higher_limit = deadline >= 400ms && path.model.delay.get_min_round_trip() > deadline * 4 / 5;
    const Duration hidden_queue =
        path.link.is_serial() ? 0us : (needs_higher_limit ? kLongPathHiddenQueue : kHiddenQueue);
    return path.model.delay.get_assumed_delay(fraction_, hidden_queue, needs_higher_limit ? deadline * 2 / 5 : 25ms);
  }

  // A queue on the way back inflates a path's round trip. So the quickest way back over any path limits the receiver's
  // assumption.
  [[nodiscard]] std::optional<Duration> compute_usual_bound() const {
    const bool is_receiver = direction_ == PathDirection::kReverse;
    std::optional<Duration> min_base;
    if (is_receiver) {
      for (const auto& path : state_.paths) keep_minimum(min_base, get_base(*path));
    }
    std::optional<Duration> bound;
    for (const auto& path : state_.paths) {
      const std::optional<Duration> causal_bound = get_causal_bound(path->model.delay);
      if (!causal_bound) continue;
      Duration assumed_delay = get_assumed_delay(*path);
      if (is_receiver) {
        const Duration limit = min_base ? scale_duration(*causal_bound + *min_base, fraction_) : 0us;
        assumed_delay = std::max(0us, std::min(limit, assumed_delay - path->model.delay.get_suspected_queue()));
      }
      keep_minimum(bound, *causal_bound - assumed_delay);
    }
    return bound;
  }

  // On a fast path whose delay is near the deadline, the usual margins would discard every packet. Once its round trip
  // is confirmed they are dropped, and where even that leaves no time, less asymmetry is assumed.
  [[nodiscard]] std::optional<Duration> compute_marginal_bound(const PeerPath& path) const {
    const DelayEstimator& delay = path.model.delay;
    if (!delay.get_lowest_round_trip() || path.link.is_relayed() || delay.is_provisional(now_) ||
        delay.get_standing_queue() >= kMinStandingQueue || !state_.is_fast(path, traffic_class_)) {
      return std::nullopt;
    }
    const Duration round_trip = *delay.get_lowest_round_trip();
    const Duration assumed_delay = std::max(scale_duration(round_trip, fraction_),
                                            std::min(round_trip / 2, round_trip - (get_max_age() - kMinWindow)));
    return *get_causal_bound(delay) - assumed_delay + delay.get_standing_queue();
  }

  // If the fast links work in only one direction, the way back is a slow one, and its bound makes every command look
  // late. So a path that is enough quicker than the slow one is assumed to take the longest delay of a fast path. If it
  // takes less, ages are overstated. If it takes more, no fast path is alive and the stretched deadline applies.
  [[nodiscard]] std::optional<Duration> compute_one_way_bound(const PeerPath& quickest) const {
    if (traffic_class_ != TrafficClass::kCommand || quickest.model.delay.is_minimum_unconfirmed()) return std::nullopt;
    const Duration max_delay = get_max_fast_delay(settings_);
    bool has_reference = false;
    for (const auto& path : state_.paths) {
      const DelayEstimator& delay = path->model.delay;
      const bool is_slow = delay.get_lowest_round_trip() > 2 * max_delay;
      if (!path->is_alive() ||
          !delay.has_reverse_sample_since(now_ - (is_slow ? kReferenceTimeout : kInboundTimeout))) {
        continue;
      }
      if (!is_slow || delay.is_provisional(now_) ||
          settings_.deadline + *delay.get_min_round_trip() / 2 > settings_.max_deadline ||
          quickest.model.delay.estimate_one_way_delay(delay, direction_, now_) > max_delay) {
        return std::nullopt;
      }
      has_reference = true;
    }
    return has_reference ? std::optional(max_delay - *get_base(quickest)) : std::nullopt;
  }

  const ConnectionState& state_;
  TrafficClass traffic_class_;
  PathDirection direction_;
  const ClassSettings& settings_;
  double fraction_;
  TimePoint now_;
};

}  // namespace

std::optional<Duration> compute_offset_bound(const ConnectionState& state, TrafficClass traffic_class,
                                             PathDirection direction) {
  return OffsetBound(state, traffic_class, direction).compute_bound();
}

}  // namespace kestrel
