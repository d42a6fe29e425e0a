#include "engine/group/fan_out_limiter.hpp"

namespace kestrel {
namespace {

// In bytes: the headers of a copy and of its acknowledgement.
constexpr double kPacketOverhead = 100;
constexpr double kVoicePacketRate = 50;
// More members than this probably share one medium, where repairs and the first probes of each path add to a copy's
// cost.
constexpr std::size_t kMaxIndependentCount = 8;
// In bytes per second: two Opus channels to that many members. Among so few, one member's own queue sets the median.
constexpr double kMinIndependentVoiceRate = 160'000;
constexpr double kSharedPacketOverhead = 300;
// The queue is empty between keyframes, so growth pauses after a keyframe's copies have queued for this long.
constexpr Duration kMaxKeyframeDelay = 15ms;
constexpr Duration kKeyframeHoldDuration = 2s;
// Longer than a group of pictures, so that no member is admitted between keyframes and excluded by the next one.
constexpr Duration kPeakPeriod = 2500ms;
constexpr Duration kOverloadDelay = 50ms;
constexpr double kMinOverloadShare = 0.2;
// Above the rate, while the members' paths have no queue: twelve TAK events to each of 52 members.
constexpr double kMaxBurstBytes = 600'000;

}  // namespace

std::size_t FanOutLimiter::admit_copies(TrafficClass traffic_class, std::size_t size, bool is_urgent,
                                        std::size_t member_count, TimePoint now) {
  // The members' own controllers bound a few copies of these classes, as they do for a program that sends to each.
  if (member_count <= (traffic_class >= TrafficClass::kVideo ? kMaxIndependentCount : 1)) {
    queue_delays_.clear();
    return member_count;
  }
  const double overhead = member_count > kMaxIndependentCount ? kSharedPacketOverhead : kPacketOverhead;
  const double cost = static_cast<double>(size) + overhead;
  std::size_t copy_count = apply_rate(traffic_class, cost, member_count, now);
  // A part of a stream of speech or video is of no use to a member.
  if (traffic_class == TrafficClass::kVoice || traffic_class == TrafficClass::kVideo) return copy_count;
  excess_bytes_ =
      std::max(0.0, excess_bytes_ - controller_.get_rate() * to_seconds(now - std::exchange(excess_time_, now)));
  const double max_excess = is_urgent ? 2 * kMaxBurstBytes : (median_delay_ > kOverloadDelay ? 0 : kMaxBurstBytes);
  if (excess_bytes_ + cost * static_cast<double>(member_count) <= max_excess) copy_count = member_count;
  excess_bytes_ = std::min(2 * kMaxBurstBytes, excess_bytes_ + cost * static_cast<double>(copy_count));
  return copy_count;
}

std::size_t FanOutLimiter::apply_rate(TrafficClass traffic_class, double cost, std::size_t member_count,
                                      TimePoint now) {
  // The demand excludes this packet, so a sparse flow reaches every member. Speech is a stream from its first packet.
  const double current_rate =
      std::max(demand_.get_rate(now), traffic_class == TrafficClass::kVoice ? cost * kVoicePacketRate : 0);
  if (now - period_start_ >= kPeakPeriod) {
    peak_rates_ = {0, now - period_start_ < 2 * kPeakPeriod ? peak_rates_[0] : 0};
    period_start_ = now;
  }
  peak_rates_[0] = std::max(peak_rates_[0], current_rate);
  demand_.add_value(cost, now);
  const double demand_rate = std::max(peak_rates_[0], peak_rates_[1]) * static_cast<double>(member_count);
  if (!queue_delays_.empty()) {
    // A minority of members with queues of their own must not reduce the rate for all.
    const auto median = queue_delays_.begin() + std::ssize(queue_delays_) / 2;
    std::ranges::nth_element(queue_delays_, median);
    if (traffic_class == TrafficClass::kVideo && *median > kMaxKeyframeDelay) keyframe_queue_time_ = now;
    // A member that waits for a keyframe leaves its share unused, so the queue does not test the rate.
    const bool may_grow = !std::exchange(has_idle_member_, false) && demand_rate > controller_.get_rate() &&
                          now - keyframe_queue_time_ > kKeyframeHoldDuration;
    controller_.add_sample(*median, demand_rate, may_grow, now);
    median_delay_ = *median;
    queue_delays_.clear();
  }
  const bool is_protected = traffic_class == TrafficClass::kVoice && member_count <= kMaxIndependentCount;
  const double rate = std::max(controller_.get_rate(), is_protected ? kMinIndependentVoiceRate : 0);
  double share = rate / std::max(rate, demand_rate);
  // Sparse packets stay below the minimum rate, and those of all nodes together can still overload a medium.
  if (member_count > kMaxIndependentCount && median_delay_ > kOverloadDelay) {
    share = std::min(share, std::max(kMinOverloadShare, to_seconds(kOverloadDelay) / to_seconds(median_delay_)));
  }
  const double copy_count = share * static_cast<double>(member_count);
  if (copy_count >= 1) return static_cast<std::size_t>(copy_count);
  copy_credit_ += copy_count;
  if (copy_credit_ < 1) return 0;
  --copy_credit_;
  return 1;
}

void FanOutLimiter::sample_member(const ConnectionState& member, bool is_shedding) {
  has_idle_member_ |= is_shedding;
  // A member that is suspect on every path is probably behind a long queue.
  Duration queue_delay = std::ranges::any_of(member.paths, &PeerPath::is_alive) ? 0ms : 1000ms;
  for (const auto& path : member.paths) {
    if (path->link.get_traits().is_reserved_for_commands || !path->is_alive()) continue;
    queue_delay = std::max(queue_delay, path->model.estimate_queue_delay(member.get_now()));
  }
  queue_delays_.push_back(queue_delay);
}

}  // namespace kestrel
