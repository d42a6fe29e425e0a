#include "engine/link/link_probe.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// Half of this rate carries speech beside the probe's own frames.
constexpr double kMinVoiceLinkRate = 4 * kMinLinkRate;
constexpr Duration kMaxBurst = 20ms;
// Longer than the pause between two bursts of other traffic.
constexpr Duration kDrainedDuration = 200ms;
constexpr Duration kSuspensionDuration = 3s;
// A frame may leave early by this share of its wait, so that the one that has waited the longest is the first.
constexpr double kAdvanceShare = 1.0 / 8;
constexpr Duration kMaxCountedWait = 1s;

}  // namespace

void LinkProbe::add_sent_frame(std::size_t wire_size, TimePoint now) {
  const Duration busy_time = get_transmission_time(wire_size);
  busy_time_ += busy_time;
  if (is_active(now)) ready_time_ = std::max(ready_time_, now - kMaxBurst) + 2 * busy_time;
}

// A probe that holds the link leaves room for the lower rate. No other idle gap may span a broadcast.
void LinkProbe::add_broadcast(TimePoint now) {
  if (!is_active(now)) busy_time_ += kSuspensionDuration;
}

void LinkProbe::add_sample(TimePoint send_time, bool is_delayed, TimePoint now) {
  if (is_delayed) undelayed_start_ = std::max(undelayed_start_, send_time);
  if (!is_active(now) || send_time - undelayed_start_ < kDrainedDuration) return;
  end_time_ = now;
  suspension_end_ = now + kSuspensionDuration;
}

void LinkProbe::extend_until(TimePoint end_time, TimePoint now) {
  if (is_suspended(now)) return;
  if (!is_active(now)) {
    ready_time_ = kDistantPast;
    undelayed_start_ = now;
  }
  end_time_ = std::max(end_time_, end_time);
}

TimePoint LinkProbe::get_voice_ready_time() const {
  return min_rate_ >= kMinVoiceLinkRate ? std::min(ready_time_, end_time_) : end_time_;
}

TimePoint LinkProbe::get_ready_time(TimePoint due_time) const {
  const Duration wait = std::clamp(ready_time_ - due_time, 0us, kMaxCountedWait);
  return std::min(end_time_, std::max(due_time, ready_time_ - scale_duration(wait, kAdvanceShare)));
}

}  // namespace kestrel
