// The rate of voice and positions on one path, which is unlimited until they fill its queue.
//
// The queue model cannot limit several such senders on one medium, because each of them measures the whole rate
// whenever the others pause. See journal/urgent-overload.md.
#pragma once

#include <cmath>

#include "base/averages.hpp"
#include "congestion/pacer.hpp"
#include "congestion/tuning.hpp"

namespace kestrel {

class UrgentPacer {
 public:
  void add_frame(std::size_t wire_size, TimePoint now) {
    sent_bytes_.add_value(static_cast<double>(wire_size), now);
    if (is_active(now)) pacer_.add_bytes(static_cast<double>(wire_size), now);
  }

  // The frame sent at `send_time` met a queue above the limit. Rates are in bytes per second.
  void reduce_rate(double link_rate, TimePoint send_time, TimePoint now) {
    const double min_rate = std::max(kMinRate, tuning.min_urgent_share * link_rate);
    const double rate = sent_bytes_.get_rate(now);
    if (send_time < reduction_time_ || rate < min_rate) return;
    const double previous_rate = is_active(now) ? std::min(rate, pacer_.get_rate()) : rate;
    pacer_.set_rate(std::max(min_rate, (1 - tuning.urgent_reduction) * previous_rate), now);
    reduction_time_ = now;
  }

  // Call for each other sample. The growth accelerates, so that the limit is far above the load when it ends.
  void raise_rate(Duration interval, TimePoint now) {
    if (!is_active(now)) return;
    const double growth = tuning.urgent_growth * to_seconds(now - reduction_time_) * to_seconds(interval);
    pacer_.set_rate(pacer_.get_rate() * (1 + growth), now);
  }

  [[nodiscard]] bool is_sparse(double bandwidth, TimePoint now) const {
    return !is_active(now) && sent_bytes_.get_rate(now) < std::min(2 * kMinRate, bandwidth / 3);
  }
  [[nodiscard]] TimePoint get_ready_time() const { return pacer_.get_ready_time(); }

 private:
  static constexpr double kMinRate = 20'000;
  static constexpr Duration kLifetime = 10s;

  [[nodiscard]] bool is_active(TimePoint now) const { return now - reduction_time_ < kLifetime; }

  DecayingSum sent_bytes_{150ms};
  Pacer pacer_{kMinRate, 2ms};
  TimePoint reduction_time_ = kDistantPast;
};

}  // namespace kestrel
