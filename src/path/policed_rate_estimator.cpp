#include "path/policed_rate_estimator.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace kestrel {
namespace {

constexpr Duration kMinInterval = 30ms;
constexpr double kMinIntervalFrameCount = 40;
constexpr double kBackgroundFrameCount = 2000;
// An overloaded interval loses this much more than the background, and by this many standard errors.
constexpr double kMinExcessLoss = 0.1;
constexpr double kMinScore = 2.5;
// Loss that lasts longer has not responded to the sender, and is the radio's.
constexpr int kMaxOverloadIntervalCount = 20;
constexpr int kMinOverloadIntervalCount = 3;
// Finding the rate again costs a burst of loss, so the lifetime doubles while the estimates agree.
constexpr Duration kMinLifetime = 30s;
constexpr Duration kMaxLifetime = 240s;
constexpr double kRateTolerance = 0.2;

}  // namespace

void PolicedRateEstimator::Totals::add_totals(const Totals& other) {
  frame_count += other.frame_count;
  lost_count += other.lost_count;
  delivered_bytes += other.delivered_bytes;
  seconds += other.seconds;
}

bool PolicedRateEstimator::add_outcome(std::size_t wire_size, bool is_lost, bool has_excess_loss, TimePoint send_time) {
  interval_start_ = std::min(interval_start_, send_time);
  interval_.add_totals({1, is_lost ? 1.0 : 0, is_lost ? 0 : static_cast<double>(wire_size)});
  if (interval_.frame_count < kMinIntervalFrameCount || send_time - interval_start_ < kMinInterval) return false;
  interval_.seconds = to_seconds(send_time - std::exchange(interval_start_, send_time));
  const Totals interval = std::exchange(interval_, {});

  if (!is_overloaded(interval)) {
    add_background(interval);
    overload_ = {};
    overload_interval_count_ = 0;
    return std::exchange(has_overload_estimate_, false);
  }
  if (++overload_interval_count_ > kMaxOverloadIntervalCount) {
    add_background(interval);
  } else if (overload_interval_count_ >= kMinOverloadIntervalCount) {
    overload_.add_totals(previous_interval_);
    if (has_excess_loss && !had_fades_) update_rate(send_time);
  }
  previous_interval_ = interval;
  return false;
}

bool PolicedRateEstimator::is_overloaded(const Totals& interval) const {
  if (background_.frame_count == 0) return false;
  const double loss = background_.get_loss();
  const double standard_error = std::sqrt(loss * (1 - loss) * (1 / interval.frame_count + 1 / background_.frame_count));
  return interval.get_loss() - loss > std::max(kMinExcessLoss, kMinScore * standard_error);
}

void PolicedRateEstimator::add_background(const Totals& interval) {
  background_.add_totals(interval);
  const double retention = std::min(1.0, kBackgroundFrameCount / background_.frame_count);
  background_.frame_count *= retention;
  background_.lost_count *= retention;
}

// Frames that the radio lost behind the policer used tokens too.
void PolicedRateEstimator::update_rate(TimePoint now) {
  const double rate = overload_.delivered_bytes / overload_.seconds / (1 - background_.get_loss());
  if (!std::exchange(has_overload_estimate_, true)) {
    const bool is_confirmed = now >= expiry_time_ && std::abs(rate - rate_) < kRateTolerance * rate_;
    lifetime_ = is_confirmed ? std::min(2 * lifetime_, kMaxLifetime) : kMinLifetime;
  }
  rate_ = rate;
  expiry_time_ = now + lifetime_;
}

}  // namespace kestrel
