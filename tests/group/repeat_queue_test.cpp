#include "group/repeat_queue.hpp"

#include <gmock/gmock.h>

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RepeatQueueTest : public testing::Test {
 protected:
  void add_packet(std::uint64_t sequence, TrafficClass traffic_class, int priority = 0) {
    const Bytes payload(100);
    const GroupPacket packet{{.traffic_class = traffic_class, .priority = priority}, sequence, 0, payload};
    queue_.add_entry({.stored = std::make_shared<StoredPacket>(packet, RouteState{}),
                      .copy_count = 2,
                      .repeat_interval = 20ms,
                      .due_time = now_,
                      .expiry_time = now_ + 100ms});
  }

  std::vector<std::uint64_t> take_frame(std::size_t capacity) {
    TimePoint wakeup_time = kNever;
    const auto get_ready_time = [](const RepeatQueue::Entry& /*entry*/) { return kDistantPast; };
    std::vector<std::uint64_t> sequences;
    for (const RepeatQueue::Entry& entry : queue_.take_entries(capacity, get_ready_time, now_, wakeup_time)) {
      sequences.push_back(entry.stored->packet.sequence);
    }
    return sequences;
  }

  TimePoint now_{1h};
  std::vector<RepeatQueue::Drop> drops_;
  RepeatQueue queue_{[this](const RepeatQueue::Entry& /*entry*/, RepeatQueue::Drop drop) { drops_.push_back(drop); }};
};

TEST_F(RepeatQueueTest, SendsByClassAndPriorityWithRepeatsLast) {
  add_packet(1, TrafficClass::kVoice, 3);
  EXPECT_THAT(take_frame(1000), ElementsAre(1));
  now_ += 20ms;
  add_packet(2, TrafficClass::kPosition, 3);
  add_packet(3, TrafficClass::kVoice, -1);
  add_packet(4, TrafficClass::kVoice, 1);
  for (const std::uint64_t sequence : {4, 3, 2, 1}) EXPECT_THAT(take_frame(1), ElementsAre(sequence));
  EXPECT_THAT(take_frame(1), IsEmpty());
}

TEST_F(RepeatQueueTest, AnEarlyRepeatOfVoiceSharesOnlyAFrameOfItsOwnStream) {
  add_packet(1, TrafficClass::kVoice);
  take_frame(1000);
  now_ += 12ms;
  add_packet(7, TrafficClass::kVoice, 1);
  EXPECT_THAT(take_frame(1000), ElementsAre(7));
  add_packet(2, TrafficClass::kVoice);
  EXPECT_THAT(take_frame(1000), ElementsAre(2, 1));
}

TEST_F(RepeatQueueTest, CountsOnlyAPacketThatWasNeverSentAsDropped) {
  add_packet(1, TrafficClass::kVoice);
  take_frame(1000);
  add_packet(2, TrafficClass::kVoice);
  now_ += 101ms;
  EXPECT_THAT(take_frame(1000), IsEmpty());
  EXPECT_THAT(drops_, ElementsAre(RepeatQueue::Drop::kExpired));
}

}  // namespace
}  // namespace kestrel
