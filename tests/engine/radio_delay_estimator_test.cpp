#include "engine/link/radio_delay_estimator.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.hpp"

namespace kestrel {
namespace {

// A radio that sends its buffer in air packets, during every second turn if it has turns.
class RadioModel {
 public:
  static constexpr double kConfiguredRate = 8000;

  RadioModel(double air_rate, Duration turn) : air_rate_(air_rate), turn_(turn) {}

  // Offers about `rate` bytes per second, and returns the highest delay that the estimator confirmed meanwhile.
  Duration offer_load(double rate, Duration duration) {
    Duration base_delay = kInitialDelay;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 100us) {
      if (now_ >= offer_time_) {
        const std::size_t size = ++packet_number_ % 4 == 0 ? 60 : 40;
        buffer_.push_back({packet_number_, now_, {}, size});
        if (packet_number_ % frames_per_offer != 0) continue;
        offer_time_ =
            now_ + from_seconds(static_cast<double>(frames_per_offer * size) / rate * (0.5 + random_.draw_uniform()));
      }
      if (now_ >= idle_time_ && send_air_packet()) {
        base_delay = std::max(base_delay, estimator.find_raised_delay(kInitialDelay).value_or(0us));
      }
    }
    return base_delay;
  }

  static constexpr Duration kInitialDelay = 10ms;
  Duration delay = kInitialDelay;
  std::size_t frames_per_offer = 1;
  RadioDelayEstimator estimator{kConfiguredRate};

 private:
  bool send_air_packet() {
    if (buffer_.empty() || (turn_ > 0us && now_.time_since_epoch() / turn_ % 2 == 1)) return false;
    std::vector<RadioArrival> frames;
    std::size_t size = 0;
    for (; !buffer_.empty() && size < 200; buffer_.pop_front()) size += frames.emplace_back(buffer_.front()).wire_size;
    idle_time_ = now_ + from_seconds(static_cast<double>(size) / air_rate_);
    for (RadioArrival& frame : frames) {
      frame.receive_time = idle_time_ + delay;
      estimator.add_frame(frame);
    }
    return true;
  }

  double air_rate_;
  Duration turn_;
  SeededRandom random_{1};
  TimePoint now_{1h};
  TimePoint offer_time_;
  TimePoint idle_time_;
  std::uint64_t packet_number_ = 0;
  std::deque<RadioArrival> buffer_;
};

TEST(RadioDelayEstimatorTest, MeasuresTheTurnWithoutTheAirtimeOfMergedFrames) {
  for (const Duration turn : {0ms, 10ms, 37ms, 130ms}) {
    for (const double load : {1000, 2000, 5000}) {
      RadioModel radio(2 * RadioModel::kConfiguredRate, turn);
      radio.offer_load(load, 20s);
      EXPECT_LE(radio.estimator.get_idle_wait(), turn + 1500us) << "load=" << load;
      EXPECT_GE(radio.estimator.get_idle_wait(), turn * 3 / 4) << "load=" << load;
    }
  }
}

TEST(RadioDelayEstimatorTest, TheQueueOfASlowRadioIsNeitherAWaitNorADelay) {
  for (const double air_rate : {1500, 2000, 3000, 6000}) {
    RadioModel radio(air_rate, 0ms);
    // Until the rate has been measured, the delay includes the airtime of the smallest frame.
    const Duration max_delay = RadioModel::kInitialDelay + from_seconds(40 / air_rate);
    radio.offer_load(0.7 * air_rate, 5s);
    for (const double load_share : {2.0, 1.0, 1.2, 0.95, 0.3, 0.3, 1.1}) {
      EXPECT_LE(radio.offer_load(load_share * air_rate, 1500ms), max_delay) << air_rate;
      EXPECT_LE(radio.estimator.get_idle_wait(), 2ms) << air_rate;
    }
    EXPECT_LE(radio.estimator.get_air_rate(), 1.05 * air_rate);
  }
}

TEST(RadioDelayEstimatorTest, ConfirmsALongerDelayUnderLoad) {
  for (const Duration turn : {0ms, 37ms}) {
    for (const Duration delay : {25ms, 300ms}) {
      RadioModel radio(2 * RadioModel::kConfiguredRate, turn);
      radio.offer_load(4000, 5s);
      radio.delay = delay;
      EXPECT_EQ(radio.offer_load(4000, 250ms), RadioModel::kInitialDelay);
      const Duration confirmed_delay = radio.offer_load(4000, 250ms);
      EXPECT_LE(confirmed_delay, delay + 1ms);
      EXPECT_GE(confirmed_delay, delay - 8ms);
    }
  }
}

TEST(RadioDelayEstimatorTest, ConfirmsALongerDelayUnderAConstantLightLoadOfMergedFrames) {
  for (const Duration delay : {60ms, 130ms, 400ms}) {
    RadioModel radio(2 * RadioModel::kConfiguredRate, 37ms);
    radio.offer_load(5000, 5s);
    radio.frames_per_offer = 2;
    radio.offer_load(400, 1s);
    radio.delay = delay;
    EXPECT_EQ(radio.offer_load(400, 250ms), RadioModel::kInitialDelay);
    const Duration confirmed_delay = radio.offer_load(400, 2s);
    EXPECT_LE(confirmed_delay, delay + 1ms);
    EXPECT_GE(confirmed_delay, delay - 37ms);
  }
}

}  // namespace
}  // namespace kestrel
