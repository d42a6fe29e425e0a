#include "engine/redundancy_plan.hpp"

namespace kestrel {
namespace {

// Far below the promise, because a link can fail or fill up before that is measured.
constexpr double kCommandMissTarget = 1e-6;
constexpr double kOtherMissTarget = 3e-4;
// For a radio by itself, in the time that it takes to notice that the other paths have failed.
constexpr double kStandbyMissTarget = 1e-4;
// Loss can rise without notice.
constexpr double kMinPlannedLoss = 0.15;
constexpr double kMinPlannedSerialLoss = 0.08;  // Lower, because voice and position need what is left of a radio.
constexpr Duration kMinRepeatInterval = 2ms;
constexpr Duration kContendedQueueDelay = 4ms;
constexpr Duration kBurstyQueueDelay = 1ms;
constexpr Duration kAssumedFadeDuration = 20ms;
constexpr double kSerialFrameOverhead = 18;
constexpr double kContendedWindowShare = 0.4;
// A parity symbol repairs only one packet. Spread over a long deadline, the symbols would be fewer than the losses.
constexpr Duration kMaxRadioSpread = 60ms;

Duration get_max_spread(const ConnectionState& state, TrafficClass traffic_class) {
  return is_real_time(traffic_class) ? state.node.get_class(traffic_class).deadline * 3 / 4 : 50ms;
}

bool is_fast_radio(const ClassPaths& paths, TrafficClass traffic_class, const PathOption& option) {
  return option.path->link.is_serial() && traffic_class == TrafficClass::kCommand && !paths.is_stretched;
}

// Returns the time during which a packet can be sent on the path and still arrive.
double get_window_seconds(const ConnectionState& state, const ClassPaths& paths, TrafficClass traffic_class,
                          const PathOption& option) {
  const Duration max_spread = get_max_spread(state, traffic_class);
  if (!is_real_time(traffic_class)) return to_seconds(max_spread);
  const Duration deadline =
      paths.is_stretched ? *paths.stretched_deadline : state.node.get_class(traffic_class).deadline;
  const Duration spread =
      is_fast_radio(paths, traffic_class, option) ? std::min(max_spread, kMaxRadioSpread) : max_spread;
  return to_seconds(std::min(spread, deadline - option.get_delay() - 2ms));
}

// A dedicated radio carries nothing else while another path is alive. Its extra repeats do not replace any of theirs.
void add_standby_repeats(RedundancyPlan::Entry& entry, double window_seconds) {
  const Link& link = entry.option.path->link;
  if (!entry.is_fast_radio || !entry.repeat_interval || link.get_settings().is_multipoint || link.is_relayed()) return;
  const Duration interval =
      std::max(kMinRepeatInterval,
               from_seconds(entry.score * window_seconds / (-std::log(kStandbyMissTarget) - entry.score / 2)));
  if (interval >= *entry.repeat_interval) return;
  entry.score *= to_seconds(interval) / to_seconds(*entry.repeat_interval);
  entry.repeat_interval = interval;
}

}  // namespace

RedundancyPlan plan_redundancy(const ConnectionState& state, const ClassPaths& paths, TrafficClass traffic_class) {
  const bool is_command = traffic_class == TrafficClass::kCommand;
  RedundancyPlan plan{.target_score = -std::log(is_command ? kCommandMissTarget : kOtherMissTarget),
                      .max_spread = get_max_spread(state, traffic_class)};
  for (const PathOption& option : paths.usable) {
    const Path& model = option.path->model;
    const double loss =
        std::clamp(model.loss.get_loss(), option.path->link.is_serial() ? kMinPlannedSerialLoss : kMinPlannedLoss, 0.9);
    // Transmissions that share a fade, or a parity symbol, are worth less than independent copies.
    const double efficiency = (model.loss.has_fades() ? 0.6 : 1) * (option.path->link.is_serial() ? 0.8 : 1);
    plan.entries.push_back({.option = option,
                            .score = -std::log(loss) * efficiency,
                            .is_fast_radio = is_fast_radio(paths, traffic_class, option)});
  }
  // Commands use every fast path. Two are enough for the other real-time classes.
  if (!is_command && is_real_time(traffic_class) && plan.entries.size() > 2) {
    std::ranges::sort(plan.entries, {}, [](const auto& entry) {
      return entry.option.get_delay() + PathSelector::get_price(*entry.option.path);
    });
    plan.entries.resize(2);
  }

  // Repeats go to the uncontended paths if those can supply them.
  for (const bool uses_contended_paths : {false, true}) {
    double missing_score = plan.target_score;
    double score_seconds = 0;
    for (RedundancyPlan::Entry& entry : plan.entries) {
      const double window = get_window_seconds(state, paths, traffic_class, entry.option);
      entry.repeat_interval.reset();
      if (window < 0 && plan.entries.size() > 1) continue;
      missing_score -= entry.score;
      const PeerPath& path = *entry.option.path;
      if (uses_contended_paths || path.link.is_serial() || path.model.get_contention() < kContendedQueueDelay) {
        entry.repeat_interval = 0us;
        // Another node's burst can lengthen the queue before that is measured, so repeats on a contended path come
        // early.
        const bool is_contended = path.model.get_contention() > kBurstyQueueDelay && !path.model.loss.has_fades();
        score_seconds += entry.score * std::max(window, 0.0) * (is_contended && is_command ? kContendedWindowShare : 1);
        missing_score += entry.score / 2;  // On average, half of an interval is left over at the end of the window.
      }
    }
    const Duration interval = from_seconds(score_seconds / std::max(missing_score, 0.1));
    for (RedundancyPlan::Entry& entry : plan.entries) {
      if (entry.repeat_interval) entry.repeat_interval = std::max(interval, kMinRepeatInterval);
    }
    if (interval >= 2 * kMinRepeatInterval) break;
  }
  for (RedundancyPlan::Entry& entry : plan.entries) {
    add_standby_repeats(entry, get_window_seconds(state, paths, traffic_class, entry.option));
  }
  return plan;
}

double predict_miss_ratio(const ConnectionState& state, const ClassPaths& paths, TrafficClass traffic_class,
                          double payload_size, double packet_rate) {
  double miss_ratio = 1;
  for (const RedundancyPlan::Entry& entry : plan_redundancy(state, paths, traffic_class).entries) {
    const PeerPath& path = *entry.option.path;
    const double window = get_window_seconds(state, paths, traffic_class, entry.option);
    if (window < 0) continue;
    const double loss = std::clamp(path.model.loss.get_loss(), 0.001, 1.0);
    double count =
        1 + window * std::max(packet_rate, entry.repeat_interval ? 1 / to_seconds(*entry.repeat_interval) : 0);
    double overload = 0;
    if (path.link.is_serial()) {
      // The sliding-window code spends one arriving frame on each packet, and only the surplus repairs.
      const double frame_rate = path.link.get_rate() / (payload_size + kSerialFrameOverhead);
      const double load = packet_rate / (frame_rate * (1 - loss));
      count = std::min(count, std::max(1.0, window * frame_rate * (1 - load)));
      overload = std::max(0.0, 1 - 1 / std::max(load, 1.0));
    }
    const double fade_floor =
        path.model.loss.has_fades() ? loss * std::exp(-window / to_seconds(kAssumedFadeDuration)) : 0;
    miss_ratio *= std::max({std::pow(loss, count), fade_floor, overload});
  }
  return miss_ratio;
}

}  // namespace kestrel
