#include "engine/group/hub_bypass.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

// With fewer packets in an interval, those that are still in flight would decide.
constexpr std::uint64_t kMinPacketCount = 20;
constexpr double kMinGoodRatio = 0.85;
constexpr int kMinPoorIntervalCount = 2;
// A distant sender's uplink may carry only a few direct copies, so each viewer waits for a number of intervals that
// depends on its tag.
constexpr double kMinDistantRatio = 0.5;
constexpr int kMinDistantIntervalCount = 5;
constexpr std::uint32_t kDistantIntervalSpread = 6;
// The sender's copy must deliver this much more than the hub's.
constexpr double kMinRatioGain = 0.2;
// For each interval without the hub, which may have recovered.
constexpr double kHubRecoveryStep = 0.02;
constexpr Duration kMinRetryDelay = 15s;
constexpr Duration kMaxRetryDelay = 240s;

}  // namespace

bool HubBypass::is_hub_delivering() const { return !is_active_ && hub_ratio_ >= kMinDistantRatio; }

void HubBypass::end_interval(std::uint64_t offered_count, bool is_from_hub, Sender sender, NodeTag viewer,
                             TimePoint now) {
  const std::optional<std::uint64_t> start_count = std::exchange(offered_count_, offered_count);
  const auto delivered_count = static_cast<double>(std::exchange(delivered_count_, 0));
  if (!start_count || offered_count < *start_count + kMinPacketCount || (!is_from_hub && !is_active_)) return;
  const double ratio = delivered_count / static_cast<double>(offered_count - *start_count);
  if (is_from_hub) {
    hub_ratio_ = poor_interval_count_ > 0 ? (hub_ratio_ + ratio) / 2 : ratio;
    is_hub_poor_ = ratio < kMinGoodRatio;
    const bool is_local = sender == Sender::kLocal;
    const bool is_poor = is_local ? is_hub_poor_ : sender == Sender::kDistant && ratio < kMinDistantRatio;
    poor_interval_count_ = is_poor ? poor_interval_count_ + 1 : 0;
    const int distant_count = kMinDistantIntervalCount + static_cast<int>(to_index(viewer) % kDistantIntervalSpread);
    is_active_ = poor_interval_count_ >= (is_local ? kMinPoorIntervalCount : distant_count) && now >= retry_time_;
    return;
  }
  hub_ratio_ = std::min(1.0, hub_ratio_ + kHubRecoveryStep);
  poor_interval_count_ = ratio < std::min(kMinGoodRatio, hub_ratio_ + kMinRatioGain) ? poor_interval_count_ + 1 : 0;
  if (poor_interval_count_ < kMinPoorIntervalCount && sender != Sender::kCongested) return;
  is_active_ = false;
  retry_delay_ = now - retry_time_ > kMaxRetryDelay ? kMinRetryDelay : std::min(2 * retry_delay_, kMaxRetryDelay);
  retry_time_ = now + retry_delay_;
}

}  // namespace kestrel
