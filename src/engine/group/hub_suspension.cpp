#include "engine/group/hub_suspension.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

// Long enough for the members to connect, and for their first groups of pictures to measure the paths.
constexpr Duration kPeriod = 5s;
// The sender's own uplink is the likelier cause, and direct copies would delay the recovery from its dip.
constexpr int kMinPoorPeriodCount = 4;
// The hub may have recovered, and saves the uplink's bytes.
constexpr Duration kMaxSuspension = 5min;
constexpr Duration kMinRetryDelay = 30s;
constexpr Duration kMaxRetryDelay = 240s;

}  // namespace

void HubSuspension::run_timeouts(TimePoint now) {
  if (now < period_end_) return;
  period_end_ = now + kPeriod;
  const int sample_count = std::exchange(sample_count_, 0);
  // Once direct copies have settled, they must do well, because the hub might by now do better.
  const bool is_settled = is_active_ && now - start_time_ >= 2 * kPeriod;
  const bool is_poor = (is_settled ? 4 : 2) * std::exchange(shed_count_, 0) > sample_count;
  if (!is_active_) {
    poor_period_count_ = is_poor ? poor_period_count_ + 1 : 0;
    is_active_ = poor_period_count_ >= kMinPoorPeriodCount && now >= retry_time_;
    start_time_ = now;
  } else if (is_poor || sample_count == 0 || now - start_time_ >= kMaxSuspension) {
    is_active_ = false;
    poor_period_count_ = 0;
    retry_delay_ = now - retry_time_ > kMaxRetryDelay ? kMinRetryDelay : std::min(2 * retry_delay_, kMaxRetryDelay);
    retry_time_ = is_poor ? now + retry_delay_ : now;
  }
}

}  // namespace kestrel
