#include "congestion/queue_sharing_detector.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.hpp"

namespace kestrel {
namespace {

constexpr TimePoint kStartTime{1h};
constexpr Duration kDuration = 5s;

// Each of `peer_count` peers sends bursts of frames that take 1 ms each, into one queue or into a queue of its own.
QueueSharingDetector observe_peers(std::uint32_t peer_count, bool has_one_queue) {
  SeededRandom random{1};
  std::vector<TimePoint> busy_times(peer_count);
  std::vector<QueueSharingDetector::Frame> frames;
  for (TimePoint now = kStartTime; now < kStartTime + kDuration; now += 1ms) {
    for (std::uint32_t index = 0; index < peer_count; ++index) {
      const int frame_count = random.draw_uniform() < 0.02 ? 10 : 0;
      TimePoint& busy_time = busy_times[has_one_queue ? 0 : index];
      for (int count = 0; count < frame_count; ++count) {
        busy_time = std::max(busy_time, now) + 1ms;
        frames.push_back({PeerId{index}, now, busy_time});
      }
    }
  }
  std::ranges::stable_sort(frames, {}, &QueueSharingDetector::Frame::exit_time);
  QueueSharingDetector detector;
  for (const QueueSharingDetector::Frame& frame : frames) detector.add_frame(frame, 0us);
  return detector;
}

TEST(QueueSharingDetector, TellsOneQueueFromSeparateQueues) {
  EXPECT_FALSE(observe_peers(4, true).has_separate_queues(kStartTime + kDuration));
  EXPECT_TRUE(observe_peers(4, false).has_separate_queues(kStartTime + kDuration));
}

TEST(QueueSharingDetector, ALonePeerHasItsOwnQueue) {
  EXPECT_TRUE(observe_peers(1, true).has_separate_queues(kStartTime + kDuration));
  EXPECT_TRUE(observe_peers(4, true).has_separate_queues(kStartTime + 1min));
}

TEST(QueueSharingDetector, LoadFromTheOwnSubnetSharesTheMediumWhileItLasts) {
  QueueSharingDetector detector = observe_peers(4, false);
  detector.mark_on_link_load(kStartTime);
  EXPECT_FALSE(detector.has_separate_queues(kStartTime + kDuration));
  EXPECT_TRUE(detector.has_separate_queues(kStartTime + 1min));
}

}  // namespace
}  // namespace kestrel
