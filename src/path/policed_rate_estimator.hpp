// Estimates the rate of a token-bucket policer from what it delivers while it is overloaded.
//
// Such a policer never shows a queue, and packet trains pass it at the link's rate. See journal/per-node-queues.md.
#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace kestrel {

class PolicedRateEstimator {
 public:
  // Call in packet number order. `has_excess_loss` is the PolicerDetector's verdict, which tells a policer from a fade.
  // Returns true when an overload ends that gave an estimate.
  bool add_outcome(std::size_t wire_size, bool is_lost, bool has_excess_loss, TimePoint send_time);

  // Returns bytes per second, or 0 if no policer is known. An estimate expires, so that a higher rate is found.
  [[nodiscard]] double get_rate(TimePoint now) const { return now < expiry_time_ ? rate_ : 0; }

  // Fades can pass for an overload. An overload also looks like a fade, so only those before it count.
  void set_has_fades(bool has_fades) {
    if (overload_interval_count_ == 0) had_fades_ = has_fades;
  }

 private:
  struct Totals {
    void add_totals(const Totals& other);
    [[nodiscard]] double get_loss() const { return lost_count / frame_count; }

    double frame_count = 0;
    double lost_count = 0;
    double delivered_bytes = 0;
    double seconds = 0;
  };

  [[nodiscard]] bool is_overloaded(const Totals& interval) const;
  void add_background(const Totals& interval);
  void update_rate(TimePoint now);

  TimePoint interval_start_ = kNever;
  Totals interval_;
  Totals background_;  // The intervals without overload, whose loss is the radio's.
  Totals previous_interval_;
  // The current overload without its first and last intervals, in which the bucket is not empty throughout.
  Totals overload_;
  int overload_interval_count_ = 0;
  bool has_overload_estimate_ = false;
  bool had_fades_ = false;

  double rate_ = 0;
  Duration lifetime_{};
  TimePoint expiry_time_ = kDistantPast;
};

}  // namespace kestrel
