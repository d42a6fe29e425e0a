// Reports a flow's queue to its autopilot as a telemetry radio does, so that the autopilot slows its streams.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace kestrel {

class RadioStatusReporter {
 public:
  // Call this for each packet of the flow, with FlowQueue::get_fill_ratio. Returns a RADIO_STATUS frame at most four
  // times a second, from when a queue stands until the autopilot has had enough reports to restore its rates.
  std::optional<Bytes> update_queue(double fill_ratio, TimePoint now);
  // The autopilot may have been slowed by any amount before this reporter's first report.
  void assume_slowdown();
  // True until the autopilot has had enough reports to restore its rates.
  [[nodiscard]] bool has_slowdown() const { return recovery_report_count_ > 0; }
  [[nodiscard]] bool has_started() const { return interval_start_ != kDistantPast; }

 private:
  TimePoint interval_start_ = kDistantPast;
  double min_fill_ratio_ = 0;
  int recovery_report_count_ = 0;
  std::uint8_t sequence_ = 0;
};

}  // namespace kestrel
