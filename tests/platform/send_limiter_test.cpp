#include "platform/send_limiter.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

// An interface that takes up to `turn_size` bytes from its queue in each `turn_interval`.
class SendLimiterTest : public testing::Test {
 protected:
  static constexpr std::size_t kDatagramSize = 1400;

  // Offers twice the interface's rate, and returns the share of that rate that was used.
  double run_overload(std::size_t turn_size, Duration turn_interval, Duration duration) {
    std::size_t drained_size = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100us) {
      if (now_.time_since_epoch() % turn_interval == 0us) {
        const std::size_t size = std::min(turn_size, queued_size_ - stuck_size_);
        queued_size_ -= size;
        drained_size += size;
        for (std::size_t offered = 0; offered < 2 * turn_size; offered += kDatagramSize) add_datagram();
        limiter_.release_batches(now_);
      }
      if (now_ >= limiter_.get_next_timeout()) limiter_.release_batches(now_);
      max_queued_size_ = std::max(max_queued_size_, queued_size_);
    }
    return static_cast<double>(drained_size) / static_cast<double>(turn_size * (duration / turn_interval));
  }

  void add_datagram() {
    limiter_.add_batch({{.port = ++offered_count_}, TrafficClass::kVideo, kDatagramSize, Bytes(kDatagramSize)});
  }

  TimePoint now_;
  std::size_t queued_size_ = 0;
  std::size_t stuck_size_ = 0;
  std::size_t max_queued_size_ = 0;
  std::uint16_t offered_count_ = 0;
  std::uint16_t last_sent_number_ = 0;
  std::size_t sent_count_ = 0;
  std::size_t dropped_count_ = 0;
  SendLimiter limiter_{{.send_datagrams =
                            [this](const DatagramBatch& batch, ByteView datagrams) {
                              EXPECT_GE(batch.destination.port,
                                        std::exchange(last_sent_number_, batch.destination.port));
                              sent_count_ += batch.count_datagrams(datagrams.size());
                              queued_size_ += datagrams.size();
                            },
                        .drop_datagrams = [this](std::size_t count) { dropped_count_ += count; },
                        .read_queued_size = [this] { return queued_size_; }}};
};

class SendLimiterRateTest : public SendLimiterTest, public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(SendLimiterRateTest, FillsTheLinkWithAShortQueue) {
  const std::size_t turn_size = GetParam().first * kDatagramSize;
  const Duration turn_interval(GetParam().second);
  run_overload(turn_size, turn_interval, 200ms);
  EXPECT_GT(run_overload(turn_size, turn_interval, 200ms), 0.99);
  const double rate = static_cast<double>(turn_size) / to_seconds(turn_interval);
  EXPECT_LT(max_queued_size_, SendLimiter::kMinQueueLimit + kDatagramSize + 1.1 * (turn_size + rate * 0.006));

  limiter_.release_batches(now_ + 1s);
  EXPECT_EQ(sent_count_ + dropped_count_, offered_count_);
  EXPECT_EQ(limiter_.get_next_timeout(), kNever);
}

// 0.5, 22 and 560 Mbit/s, and a radio that sends aggregates in turns.
INSTANTIATE_TEST_SUITE_P(Links, SendLimiterRateTest,
                         testing::Values(std::pair{1, 20'000}, std::pair{1, 500}, std::pair{5, 100},
                                         std::pair{32, 20'000}));

TEST_F(SendLimiterTest, IgnoresDatagramsThatWaitForAnAbsentNeighbor) {
  queued_size_ = stuck_size_ = 200'000;
  EXPECT_GT(run_overload(kDatagramSize, 1ms, 2s), 0.94);
  EXPECT_EQ(dropped_count_, 0U);
}

TEST_F(SendLimiterTest, SplitsABatchThatExceedsTheLimit) {
  limiter_.add_batch({{}, TrafficClass::kVideo, kDatagramSize, Bytes(40 * kDatagramSize + 7)});
  limiter_.release_batches(now_);
  EXPECT_EQ(queued_size_, 6 * kDatagramSize);
  while (limiter_.get_next_timeout() != kNever) {
    queued_size_ = 0;
    limiter_.release_batches(limiter_.get_next_timeout());
  }
  EXPECT_EQ(sent_count_, 41U);
}

}  // namespace
}  // namespace kestrel
