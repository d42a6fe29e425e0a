// Measures at a receiver what the senders on one link need to divide its spare capacity. See journal/assured-rate.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <unordered_map>

#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace kestrel {

class LoadMeter {
 public:
  void add_frame(std::size_t wire_size, TimePoint now) {
    if (const Duration span = now - period_start_; span >= kPeakSpan) {
      peak_rate_ =
          std::max(period_bytes_ / to_seconds(span), peak_rate_ * std::exp(-to_seconds(span) / kPeakTimeConstant));
      period_bytes_ = 0;
      period_start_ = now;
    }
    period_bytes_ += static_cast<double>(wire_size);
  }

  // `peer` has asked for load reports.
  void add_request(PeerId peer, TimePoint now) {
    request_times_[peer] = now;
    std::erase_if(request_times_, [&](const auto& entry) { return now - entry.second > kRequestLifetime; });
  }

  // Returns the highest rate of about the last minute, in bytes per second.
  [[nodiscard]] double get_peak_rate() const { return peak_rate_; }
  // Returns the number of peers that had recently asked at the newest request.
  [[nodiscard]] std::size_t get_requester_count() const { return request_times_.size(); }

 private:
  static constexpr Duration kRequestLifetime = 5s;
  // Long enough that jitter, which brings frames together, adds little.
  static constexpr Duration kPeakSpan = 100ms;
  static constexpr double kPeakTimeConstant = 60;

  TimePoint period_start_ = kDistantPast;
  double period_bytes_ = 0;
  double peak_rate_ = 0;
  std::unordered_map<PeerId, TimePoint> request_times_;
};

}  // namespace kestrel
