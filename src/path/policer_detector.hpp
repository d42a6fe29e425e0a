// Detects congestion at a policer or a shallow buffer, where it shows as loss and not as delay.
//
// A radio loses the first frame of a burst as often as the frames behind it. A buffer that is nearly full accepts the
// first frame more often. The difference needs no coordination between nodes; see journal/congestion-control.md.
#pragma once

#include <array>

#include "base/averages.hpp"

namespace kestrel {

class PolicerDetector {
 public:
  void add_outcome(bool is_first_in_burst, bool is_lost);
  void advance_time(TimePoint now);

  // Returns by how much more the later frames of a burst are lost, or 0 unless the difference is significant.
  [[nodiscard]] double get_excess_loss() const { return excess_loss_; }

 private:
  struct Comparison {
    void apply_decay(double factor);
    [[nodiscard]] double get_difference() const;
    [[nodiscard]] double get_standard_error() const;

    // Index 1 is for first frames.
    std::array<double, 2> sent_counts{};
    std::array<double, 2> lost_counts{};
  };

  // The same comparison within each short interval, summed as in the Cochran-Mantel-Haenszel test. A sender's bursts
  // grow with its loss, so across intervals the later frames are lost more often even on a radio.
  struct StratifiedComparison {
    void add_interval(const Comparison& interval);
    void apply_decay(double factor);
    [[nodiscard]] double get_score() const;

    double excess_count = 0;  // Losses of later frames, less their expected number.
    double variance = 0;
  };

  Comparison interval_;
  StratifiedComparison recent_intervals_;
  StratifiedComparison past_intervals_;
  Comparison recent_;
  Comparison history_;
  TimePoint decay_time_{};
  double excess_loss_ = 0;
  bool is_policed_ = false;
};

}  // namespace kestrel
