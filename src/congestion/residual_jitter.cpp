#include "congestion/residual_jitter.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

constexpr Duration kMinPeriod = 1500ms;
constexpr int kMinSampleCount = 20;
// For the jitter of up to three hops, the highest delay is at most these multiples of the mean and of the mean step.
constexpr int kMaxMeanRatio = 2;
constexpr int kMaxStepRatio = 6;
constexpr Duration kLifetime = 60s;

}  // namespace

void ResidualJitter::add_sample(Duration queue_delay, bool is_withdrawn, TimePoint now) {
  is_expired_ = now >= expiry_time_;
  if (is_withdrawn != period_.is_withdrawn || period_.start == kNever) {
    period_ = {.start = now, .is_withdrawn = is_withdrawn};
  }
  period_.delay_sum += queue_delay;
  period_.step_sum += std::chrono::abs(queue_delay - std::exchange(previous_delay_, queue_delay));
  period_.max_delay = std::max(period_.max_delay, queue_delay);
  if (++period_.sample_count < kMinSampleCount || now - period_.start < kMinPeriod) return;
  const Period period = std::exchange(period_, {});
  if (!is_withdrawn) {
    value_ = std::min(value_, 2 * period.max_delay);
    return;
  }
  value_ = std::min({period.max_delay, kMaxMeanRatio * period.delay_sum / period.sample_count,
                     kMaxStepRatio * period.step_sum / period.sample_count});
  expiry_time_ = now + kLifetime;
  is_expired_ = false;
}

}  // namespace kestrel
