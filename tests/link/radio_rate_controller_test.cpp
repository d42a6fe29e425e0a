#include "link/radio_rate_controller.hpp"

#include <gtest/gtest.h>

#include <functional>

namespace kestrel {
namespace {

// A saturated sender, and a radio whose queue every tenth frame samples.
class RadioRateControllerTest : public testing::Test {
 protected:
  static constexpr double kConfiguredRate = 7880;
  static constexpr double kUnsteadyRate = 0.91 * kConfiguredRate;
  static constexpr std::size_t kFrameSize = 40;

  void run_for(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ = std::max(now_, pacer_.get_ready_time())) {
      pacer_.add_bytes(kFrameSize, now_);
      controller_.add_frame(kFrameSize, now_);
      const Duration queue_delay = std::max(0us, busy_time_ - now_);
      busy_time_ = now_ + queue_delay + from_seconds(kFrameSize / radio_rate_);
      if (++frame_count_ % 10 != 0) continue;
      controller_.add_queue_sample(make_sample_(queue_delay), kConfiguredRate, 0ms, pacer_, now_);
      min_rate_ = std::min(min_rate_, pacer_.get_rate());
    }
  }

  TimePoint now_{1h};
  TimePoint busy_time_;
  double radio_rate_ = 8000;
  double min_rate_ = kConfiguredRate;
  int frame_count_ = 0;
  Pacer pacer_{kConfiguredRate, 0ms};
  RadioRateController controller_;
  std::function<RadioQueueSample(Duration)> make_sample_ = [this](Duration queue_delay) {
    return RadioQueueSample{PeerId{0}, now_, queue_delay};
  };
};

TEST_F(RadioRateControllerTest, StallsOnlyReserveIdleTimeForAMinute) {
  for (const Duration interval : {1000ms, 150ms, 400ms, 120ms, 2000ms}) {
    busy_time_ = std::max(busy_time_, now_) + 60ms;
    run_for(interval);
  }
  EXPECT_DOUBLE_EQ(min_rate_, kUnsteadyRate);
  EXPECT_LT(busy_time_ - now_, 10ms);
  run_for(55s);
  EXPECT_DOUBLE_EQ(pacer_.get_rate(), kUnsteadyRate);
  run_for(5s);
  EXPECT_EQ(pacer_.get_rate(), kConfiguredRate);
}

TEST_F(RadioRateControllerTest, FollowsTheRadioDownAndUp) {
  radio_rate_ = 3000;
  run_for(20s);
  EXPECT_GT(min_rate_, 2800);
  EXPECT_LT(pacer_.get_rate(), 3000);
  radio_rate_ = 8000;
  run_for(100s);
  EXPECT_EQ(pacer_.get_rate(), kConfiguredRate);
}

// Each sample's net delay is as short as before the dip, so every one without a queue suggests a recovery.
TEST_F(RadioRateControllerTest, FalseRecoveriesDuringADipDoNotHideItsEnd) {
  make_sample_ = [&](Duration queue_delay) { return RadioQueueSample{PeerId{0}, now_, queue_delay, queue_delay}; };
  for (const double dip_rate : {1250, 2500, 4000}) {
    for (const Duration dip_duration : {4s, 8s, 16s}) {
      run_for(100s);
      radio_rate_ = dip_rate;
      run_for(dip_duration);
      radio_rate_ = 8000;
      run_for(dip_duration + 2s);
      EXPECT_GE(pacer_.get_rate(), kUnsteadyRate) << dip_rate << " B/s for " << to_seconds(dip_duration) << " s";
    }
  }
}

TEST_F(RadioRateControllerTest, FalseRecoveriesEndOnARadioThatStaysSlow) {
  make_sample_ = [&](Duration queue_delay) { return RadioQueueSample{PeerId{0}, now_, queue_delay, queue_delay}; };
  run_for(10s);
  radio_rate_ = 3000;
  run_for(90s);
  for (int second = 0; second < 200; ++second) {
    run_for(1s);
    ASSERT_LT(pacer_.get_rate(), 1.1 * radio_rate_);
    ASSERT_LT(busy_time_ - now_, 100ms);
  }
}

TEST_F(RadioRateControllerTest, OnlyARiseThatExplainsTheQueueRestoresTheRate) {
  for (const Duration rise : {100ms, 5ms}) {
    make_sample_ = [&](Duration queue_delay) { return RadioQueueSample{PeerId{0}, now_, queue_delay + 100ms}; };
    run_for(1s);
    ASSERT_LT(pacer_.get_rate(), kUnsteadyRate);
    controller_.handle_delay_rise(rise, pacer_);
    make_sample_ = [&](Duration queue_delay) { return RadioQueueSample{PeerId{0}, now_, queue_delay}; };
    run_for(1s);
    EXPECT_EQ(pacer_.get_rate() == kUnsteadyRate, rise == 100ms);
  }
}

// On a half-duplex radio, each frame waits for a time slot.
TEST_F(RadioRateControllerTest, WaitsOfSparseFramesAreNoBacklog) {
  for (const Duration interval : {1200ms, 100ms, 20ms}) {
    for (int count = 0; count < 100; ++count, now_ += interval) {
      controller_.add_frame(kFrameSize, now_);
      controller_.add_queue_sample(make_sample_(9ms), kConfiguredRate, 0ms, pacer_, now_);
      ASSERT_GE(pacer_.get_rate(), kUnsteadyRate);
    }
  }
}

TEST_F(RadioRateControllerTest, OnePeerCannotSlowASharedRadio) {
  const TimePoint start_time = now_;
  make_sample_ = [&](Duration queue_delay) {
    return frame_count_ % 200 == 10 ? RadioQueueSample{PeerId{0}, now_, queue_delay}
                                    : RadioQueueSample{PeerId{1}, now_, now_ - start_time};
  };
  run_for(10s);
  EXPECT_EQ(min_rate_, kConfiguredRate);
  EXPECT_GE(frame_count_, 10 * kConfiguredRate / kFrameSize - 1);
}

}  // namespace
}  // namespace kestrel
