// Notices when a path's loss rises well above its usual value, as it does when a policer's bucket runs out.
#pragma once

#include <cmath>
#include <optional>
#include <utility>

#include "base/averages.hpp"

namespace kestrel {

class OverloadDetector {
 public:
  // Call in packet number order. After an interval of unusual loss, returns the bytes per second that passed in it.
  std::optional<double> add_outcome(std::size_t wire_size, bool is_lost, bool has_fades, TimePoint send_time,
                                    TimePoint now) {
    if (send_time < interval_.start) return std::nullopt;
    if (send_time - interval_.start > kMaxDuration) interval_ = {send_time};
    ++interval_.frame_count;
    is_lost ? ++interval_.lost_count : interval_.delivered_bytes += static_cast<double>(wire_size);
    if (interval_.frame_count < kMinFrameCount || send_time - interval_.start < kMinDuration) return std::nullopt;

    const Interval interval = std::exchange(interval_, {send_time});
    if (interval.delivered_bytes < kMinDeliveredBytes) return std::nullopt;
    const double loss = interval.lost_count / interval.frame_count;
    // A few frames without a loss are no proof of a lossless path, so the variance assumes one more lost frame.
    const double usual_weight = 1 / (usual_frame_count_ + 1);
    const double possible_loss = std::lerp(usual_loss_, 1.0, usual_weight);
    const double variance = possible_loss * (1 - possible_loss) * (1 / interval.frame_count + usual_weight);
    const double margin = kMinExcess + 3 * std::sqrt(variance);
    overload_count_ = loss > usual_loss_ + margin && !had_fades_ ? overload_count_ + 1 : 0;
    if (overload_count_ == 0 || overload_count_ > kMaxOverloadCount) {
      // Loss that a lower rate has not ended is the radio's.
      update_average(usual_loss_, loss, overload_count_ == 0 ? std::max(0.1, 1 / ++interval_count_) : 1);
      usual_frame_count_ += interval.frame_count;
      had_fades_ = has_fades;
      return std::nullopt;
    }
    interval_.start = now;
    return interval.delivered_bytes / to_seconds(send_time - interval.start) / (1 - usual_loss_);
  }

  // Other evidence shows a policer, and that the radio loses only `radio_loss`.
  void confirm_policer(double radio_loss) {
    usual_loss_ = std::min(usual_loss_, radio_loss + kMinExcess);
    overload_count_ = 0;
    had_fades_ = false;
  }

 private:
  static constexpr double kMinFrameCount = 24;
  static constexpr Duration kMinDuration = 100ms;
  // A policer keeps passing bytes at its rate. Less than this is an outage, an MTU black hole or an idle path.
  static constexpr double kMinDeliveredBytes = 5000;
  static constexpr Duration kMaxDuration = 1500ms;
  static constexpr double kMinExcess = 0.08;
  static constexpr int kMaxOverloadCount = 3;

  struct Interval {
    TimePoint start = kDistantPast;
    double frame_count = 0;
    double lost_count = 0;
    double delivered_bytes = 0;
  };

  Interval interval_;
  double interval_count_ = 0;
  double usual_loss_ = 1;
  double usual_frame_count_ = 0;  // That usual_loss_ is based on.
  int overload_count_ = 0;
  bool had_fades_ = false;  // An overload looks like a fade, so only those before it count.
};

}  // namespace kestrel
