#include "congestion/queue_sharing_detector.hpp"

#include <algorithm>

#include "base/averages.hpp"

namespace kestrel {
namespace {

constexpr Duration kPeerTimeout = 30s;
constexpr Duration kTimingError = 1ms;
constexpr double kSampleWeight = 0.02;
// A FIFO queue stays below this share of overtaking frames, although its base delays and its jitter are estimates.
constexpr double kMinOvertakingShare = 0.1;

}  // namespace

void QueueSharingDetector::add_frame(const Frame& frame, Duration jitter) {
  if (frame.peer != newest_frame_.peer) other_frame_ = newest_frame_;
  newest_frame_ = frame;
  if (other_frame_.entry_time == compared_entry_time_) return;
  const auto [first, second] = std::ranges::minmax(newest_frame_, other_frame_, {}, &Frame::exit_time);
  const TimePoint latest_entry_time = second.entry_time + jitter + kTimingError;
  // The pair is a sample only if `first` left while `second` was queued.
  if (first.exit_time <= latest_entry_time) return;
  compared_entry_time_ = other_frame_.entry_time;
  update_average(overtaking_share_, first.entry_time > latest_entry_time ? 1 : 0, kSampleWeight);
}

bool QueueSharingDetector::has_separate_queues(TimePoint now) const {
  return now - on_link_time_ > kPeerTimeout &&
         (now - other_frame_.exit_time > kPeerTimeout || overtaking_share_ > kMinOvertakingShare);
}

}  // namespace kestrel
