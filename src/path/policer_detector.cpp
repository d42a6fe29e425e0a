#include "path/policer_detector.hpp"

#include <utility>

namespace kestrel {
namespace {

constexpr Duration kDecayInterval = 50ms;
constexpr double kRecentSeconds = 1.5;
constexpr double kHistorySeconds = 15;
// At a loss of a few percent, the first frames can escape by chance for seconds, and video would then lose its parity.
constexpr double kMinExcessLoss = 0.05;

}  // namespace

void PolicerDetector::advance_time(TimePoint now) {
  if (const Duration elapsed = now - decay_time_; elapsed >= kDecayInterval) {
    decay_time_ = now;
    recent_intervals_.add_interval(interval_);
    past_intervals_.add_interval(std::exchange(interval_, {}));
    recent_intervals_.apply_decay(std::exp(-to_seconds(elapsed) / kRecentSeconds));
    past_intervals_.apply_decay(std::exp(-to_seconds(elapsed) / kHistorySeconds));
    recent_.apply_decay(std::exp(-to_seconds(elapsed) / kRecentSeconds));
    history_.apply_decay(std::exp(-to_seconds(elapsed) / kHistorySeconds));
    const double score = std::max(history_.get_difference() / history_.get_standard_error(),
                                  recent_.get_difference() / recent_.get_standard_error());
    is_policed_ = is_policed_
                      ? score > 1
                      : score > 3 && std::max(recent_intervals_.get_score(), past_intervals_.get_score()) > 2.5 &&
                            recent_.get_difference() > kMinExcessLoss;
    // With few recent samples the estimate fades, so that a sender which has stopped tries again.
    const double sample_count = std::min(recent_.sent_counts[0], recent_.sent_counts[1]);
    excess_loss_ = is_policed_ ? std::max(0.0, recent_.get_difference()) * sample_count / (sample_count + 20) : 0;
  }
}

void PolicerDetector::add_outcome(bool is_first_in_burst, bool is_lost) {
  for (Comparison* comparison : {&interval_, &recent_, &history_}) {
    comparison->sent_counts[is_first_in_burst ? 1 : 0] += 1;
    comparison->lost_counts[is_first_in_burst ? 1 : 0] += is_lost ? 1 : 0;
  }
}

void PolicerDetector::Comparison::apply_decay(double factor) {
  for (double& count : sent_counts) count *= factor;
  for (double& count : lost_counts) count *= factor;
}

double PolicerDetector::Comparison::get_difference() const {
  return lost_counts[0] / (sent_counts[0] + 1) - lost_counts[1] / (sent_counts[1] + 1);
}

double PolicerDetector::Comparison::get_standard_error() const {
  const double loss = (lost_counts[0] + lost_counts[1] + 1) / (sent_counts[0] + sent_counts[1] + 2);
  return std::sqrt(loss * (1 - loss) * (1 / (sent_counts[0] + 1e-3) + 1 / (sent_counts[1] + 1e-3)));
}

void PolicerDetector::StratifiedComparison::add_interval(const Comparison& interval) {
  const auto [later_count, first_count] = interval.sent_counts;
  if (later_count == 0 || first_count == 0) return;
  const double count = later_count + first_count;
  const double loss = (interval.lost_counts[0] + interval.lost_counts[1]) / count;
  excess_count += interval.lost_counts[0] - later_count * loss;
  variance += loss * (1 - loss) * later_count * first_count / (count - 1);
}

void PolicerDetector::StratifiedComparison::apply_decay(double factor) {
  excess_count *= factor;
  variance *= factor;
}

double PolicerDetector::StratifiedComparison::get_score() const { return excess_count / std::sqrt(variance + 1e-3); }

}  // namespace kestrel
