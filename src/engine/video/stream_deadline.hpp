// Gives one stream's KeyframeAllowance the conditions of its live paths.
#pragma once

#include "deadline/keyframe_allowance.hpp"
#include "engine/connection/path_selector.hpp"

namespace kestrel {

class StreamDeadline {
 public:
  // Call for each offered packet, whether or not it is shed.
  void add_packet(std::size_t size, double mean_rate, const ClassPaths& paths, const NodeContext& node) {
    KeyframeAllowance::Conditions conditions{.mean_rate = mean_rate};
    const Duration deadline =
        paths.is_extended ? *paths.extended_deadline : node.get_class(TrafficClass::kVideo).deadline;
    for (const PathOption& option : paths.usable) {
      const PeerPath& path = *option.path;
      if (path.model.get_capacity() == 0) return;
      // Contention lowers a path's measured capacity, and must never extend a deadline. So the highest rate counts.
      const double bandwidth = path.model.congestion.get_estimator().get_peak_bandwidth();
      const double capacity = std::clamp(path.model.peak_rate.get_rate(), kMinCapacityShare * bandwidth, bandwidth);
      conditions.idle_capacity +=
          kPayloadShare * std::min(capacity, path.link.get_rate()) * (1 - path.model.get_radio_loss());
      conditions.one_way_delay =
          std::min(conditions.one_way_delay, path.get_one_way_delay() + path.get_delay_rise(node.now));
      conditions.capacity_error = std::max(conditions.capacity_error, bandwidth / capacity);
      conditions.accepted_window = std::max(conditions.accepted_window, deadline - option.base_delay);
    }
    conditions.deadline = paths.is_extended ? 0us : deadline;
    allowance_.add_packet(size, conditions, node.now);
  }

  [[nodiscard]] Duration get_allowance() const { return allowance_.get_value(); }

 private:
  static constexpr double kPayloadShare = 0.92;  // Of a link's bytes, after headers and acknowledgements.
  // The estimate of a path that has not been filled yet, less the overshoot of its probes.
  static constexpr double kMinCapacityShare = 0.75;

  KeyframeAllowance allowance_;
};

}  // namespace kestrel
