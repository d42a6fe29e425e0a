// The failure detection of a path whose acknowledgements are lost, although its own frames arrive.
#include <gtest/gtest.h>

#include <random>

#include "path/liveness.hpp"

namespace kestrel {
namespace {

constexpr Duration kInterval = 20ms;
constexpr Duration kRoundTrip = 15ms;

class AnswerLossTest : public testing::TestWithParam<double> {
 protected:
  void SetUp() override { liveness_.set_feedback_delay(kRoundTrip); }

  // Returns true if the path counts as failed before the next frame.
  bool send_frame(bool is_answered) {
    liveness_.add_eliciting_frame(++packet_number_, now_ + 2ms, now_);
    if (is_answered) liveness_.handle_progress(packet_number_, now_ + kRoundTrip);
    now_ += kInterval;
    return liveness_.get_failure_time(0, false) <= now_;
  }

  Liveness liveness_;
  TimePoint now_{};
  std::uint64_t packet_number_ = 0;
};

TEST_P(AnswerLossTest, RarelyFailsThePathAndStillDetectsAnOutage) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::bernoulli_distribution is_answered(1 - GetParam());
  int failure_count = 0;
  for (int index = 0; index < 10'000; ++index) failure_count += send_frame(is_answered(random)) ? 1 : 0;
  EXPECT_LE(failure_count, 100);

  int frame_count = 0;
  while (!send_frame(false)) ++frame_count;
  EXPECT_LE(frame_count * kInterval, 320ms);
}

INSTANTIATE_TEST_SUITE_P(Losses, AnswerLossTest, testing::Values(0.0, 0.1, 0.2, 0.3, 0.4, 0.5));

}  // namespace
}  // namespace kestrel
