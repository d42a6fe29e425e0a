// The replay window, and the outcomes that acknowledgements give to sent frames.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <set>

#include "base/random.hpp"
#include "path/receive_log.hpp"
#include "path/send_log.hpp"

namespace kestrel {
namespace {

// The window moves in steps of eight packet numbers.
constexpr std::uint64_t kMinWindowSize = 8184;

RC_GTEST_PROP(ReceiveLogTest, AcceptsEachRecentNumberOnceAndReportsExactlyThose, (std::uint64_t seed)) {
  SeededRandom random(seed);
  ReceiveLog log;
  std::set<std::uint64_t> received;
  RC_ASSERT(log.is_replay(0));
  for (int count = 0; count < 2000; ++count) {
    const std::uint64_t base =
        std::array<std::uint64_t, 5>{0, 0, 0, kMinWindowSize, std::uint64_t{1} << 32}[random.draw_integer() % 5];
    const std::uint64_t distance = base + random.draw_integer() % 20;
    const std::uint64_t largest = log.get_largest();
    const std::uint64_t number =
        random.draw_uniform() < 0.1 || distance >= largest ? largest + distance + 1 : largest - distance;
    if (received.contains(number)) {
      RC_ASSERT(log.is_replay(number));
    } else if (number + kMinWindowSize > largest) {
      RC_ASSERT(!log.is_replay(number));
    }
    if (log.is_replay(number)) continue;
    log.add_frame({.packet_number = number}, TimePoint{});
    received.insert(number);
    std::array<std::uint8_t, 8> storage{};
    const AckRecord ack = log.build_ack(0, TimePoint{}, storage);
    for (std::uint64_t covered = ack.get_first_covered(); covered <= ack.largest; ++covered) {
      if (ack.is_received(covered) != received.contains(covered)) RC_FAIL("the bitmap differs from what was received");
    }
  }
}

class OutcomeRecorder final : public SendLog::Observer {
 public:
  void handle_item_outcome(const SentItem& item, std::uint64_t packet_number, bool has_arrived) override {
    RC_ASSERT(item.sequence == packet_number);
    item_outcomes[packet_number] += has_arrived ? "arrived " : "lost ";
  }
  void handle_frame_outcome(const SentFrame& frame, std::optional<bool> /*is_lost*/) override {
    ++frame_count;
    RC_ASSERT(frame.cumulative_bytes == frame_count);
  }

  std::map<std::uint64_t, std::string> item_outcomes;
  std::uint64_t frame_count = 0;
};

RC_GTEST_PROP(SendLogTest, ResolvesEachFrameOnceUnderLossAndReordering, (std::uint64_t seed)) {
  constexpr std::uint64_t kFrameCount = 1000;
  const std::uint64_t first_number = *rc::gen::element<std::uint64_t>(1, UINT32_MAX - 500);
  const double loss = *rc::gen::element(0.0, 0.3, 0.95);
  const Duration jitter = *rc::gen::element(0ms, 10ms, 300ms);
  SeededRandom random(seed);
  SendLog sender(first_number);
  ReceiveLog receiver;
  OutcomeRecorder recorder;
  std::set<std::uint64_t> received;
  std::multimap<TimePoint, std::function<void()>> events;
  TimePoint now;
  const auto transmit = [&](std::function<void()> action) {
    if (random.draw_uniform() >= loss) {
      events.emplace(now + 5ms + scale_duration(jitter, random.draw_uniform()), std::move(action));
    }
  };
  const auto receive_frame = [&](std::uint64_t number) {
    receiver.add_frame({.packet_number = number}, now);
    received.insert(number);
    const auto storage = std::make_shared<Bytes>(random.draw_uniform() < 0.5 ? 3 : kMaxAckBitmapSize);
    transmit([&, storage, ack = receiver.build_ack(0, now, *storage)] { sender.handle_ack(ack, recorder, now); });
    receiver.mark_reported(now);
  };
  for (std::uint64_t index = 0; index < kFrameCount; ++index) {
    events.emplace(TimePoint{2ms * index}, [&, number = first_number + index] {
      sender.add_item({.sequence = number});
      sender.add_frame({.send_time = now, .wire_size = 1});
      transmit([&, number] { receive_frame(number); });
      if (loss > 0 && random.draw_uniform() < 0.01) sender.abandon_frames(recorder);
    });
  }
  while (!events.empty()) {
    const auto event = events.extract(events.begin());
    now = event.key();
    event.mapped()();
  }
  sender.discard_old_frames(recorder, now + 1min);

  RC_ASSERT(recorder.frame_count == kFrameCount && recorder.item_outcomes.size() == kFrameCount);
  for (const auto& [number, outcome] : recorder.item_outcomes) {
    RC_ASSERT(!sender.find_frame(number));
    RC_ASSERT(outcome == "lost " ||
              (received.contains(number) && (outcome == "arrived " || outcome == "lost arrived ")));
    if (loss == 0 && jitter == 0us) RC_ASSERT(outcome == "arrived ");
  }
}

// Sends a frame each millisecond, of which every tenth is a command, and acknowledges every 15 ms.
class SendLogReorderTest : public testing::Test, private SendLog::Observer {
 protected:
  // `get_delay` returns nothing for a frame that is lost.
  void run_path(Duration duration, const std::function<std::optional<Duration>(const SentFrame&)>& get_delay) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      const std::uint64_t number = sender_.get_next_packet_number();
      const SentFrame frame{.send_time = now_,
                            .traffic_class = number % 10 == 0 ? TrafficClass::kCommand : TrafficClass::kBulk};
      sender_.add_item({.sequence = number});
      sender_.add_frame(frame);
      if (const std::optional<Duration> delay = get_delay(frame)) arrivals_.emplace(now_ + *delay, number);
      while (!arrivals_.empty() && arrivals_.begin()->first <= now_) {
        receiver_.add_frame({.packet_number = arrivals_.extract(arrivals_.begin()).mapped()}, now_);
      }
      if (now_.time_since_epoch() % 15ms != 0ms || receiver_.get_largest() == 0) continue;
      Bytes storage(kMaxAckBitmapSize);
      sender_.handle_ack(receiver_.build_ack(0, now_, storage), *this, now_);
      receiver_.mark_reported(now_);
    }
  }

  // Loses one bulk frame on an orderly path, and returns how long the sender took to see it.
  Duration measure_detection_time() {
    if (sender_.get_next_packet_number() % 10 == 0) run_path(1ms, [](const SentFrame&) { return 0ms; });
    const TimePoint loss_time = now_;
    lost_numbers_.clear();
    while (lost_numbers_.empty()) {
      run_path(1ms, [&](const SentFrame& frame) {
        return frame.send_time == loss_time ? std::nullopt : std::optional(0ms);
      });
    }
    return now_ - loss_time;
  }

  std::set<std::uint64_t> lost_numbers_;  // Reported as lost, and not yet as arrived.
  std::size_t loss_count_ = 0;
  TimePoint now_;

 private:
  void handle_item_outcome(const SentItem& item, std::uint64_t /*packet_number*/, bool has_arrived) override {
    loss_count_ += !has_arrived;
    if (!has_arrived) lost_numbers_.insert(item.sequence);
    if (has_arrived) lost_numbers_.erase(item.sequence);
  }
  void handle_frame_outcome(const SentFrame& /*frame*/, std::optional<bool> /*is_lost*/) override {}

  SendLog sender_{1};
  ReceiveLog receiver_;
  std::multimap<TimePoint, std::uint64_t> arrivals_;
};

TEST_F(SendLogReorderTest, LearnsThatCommandsOvertakeAndStillFindsRealLosses) {
  for (const Duration queue_delay : {5ms, 100ms, 300ms}) {
    const auto get_delay = [&](const SentFrame& frame) {
      return frame.traffic_class == TrafficClass::kCommand ? 0ms : queue_delay;
    };
    run_path(2s, get_delay);
    EXPECT_TRUE(lost_numbers_.empty()) << queue_delay.count();
    loss_count_ = 0;
    run_path(20s, get_delay);
    EXPECT_EQ(loss_count_, 0U) << queue_delay.count();
  }
  run_path(1s, [](const SentFrame&) { return 0ms; });
  EXPECT_LE(measure_detection_time(), 17ms);
}

TEST_F(SendLogReorderTest, ForgetsAReorderingThatHasEnded) {
  run_path(1s, [](const SentFrame& frame) { return frame.send_time.time_since_epoch() % 7ms == 0ms ? 35ms : 0ms; });
  run_path(100ms, [](const SentFrame&) { return 0ms; });
  EXPECT_GT(measure_detection_time(), 35ms);
  run_path(40s, [](const SentFrame&) { return 0ms; });
  EXPECT_LE(measure_detection_time(), 17ms);
}

TEST(SendLogTest, GivesProbesTheClassOfThePathsLowestData) {
  SendLog log(1);
  log.record_data_frame({.send_time = TimePoint{1s}, .traffic_class = TrafficClass::kCommand});
  EXPECT_EQ(log.get_control_class(TimePoint{1s}), TrafficClass::kVideo);
  log.record_data_frame({.send_time = TimePoint{1s}, .traffic_class = TrafficClass::kBulk});
  EXPECT_EQ(log.get_control_class(TimePoint{1100ms}), TrafficClass::kDefault);
  EXPECT_EQ(log.get_control_class(TimePoint{2s}), TrafficClass::kVideo);
}

}  // namespace
}  // namespace kestrel
