#include "deadline/outage_detector.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

constexpr TimePoint kStart{1h};

class OutageDetectorTest : public testing::Test {
 protected:
  void SetUp() override { detector_.handle_contact(kStart, kStart); }
  [[nodiscard]] TimePoint get_exemption_time(Duration ingress) const {
    return detector_.get_exemption_time(kStart + ingress, 20ms);
  }

  OutageDetector detector_;
};

TEST_F(OutageDetectorTest, SilenceAloneIsNoOutage) { EXPECT_EQ(get_exemption_time(1min), kNever); }

TEST_F(OutageDetectorTest, NeedsSilenceAndProbesAfterTheReport) {
  detector_.report_failure(kStart + 100ms);
  EXPECT_EQ(get_exemption_time(0ms), kStart + kConfirmationTime);
  detector_.report_recovery();
  detector_.report_failure(kStart + 5s);
  EXPECT_EQ(get_exemption_time(0ms), kStart + 5s + OutageDetector::kProbeDuration);
}

TEST_F(OutageDetectorTest, ExemptsNoPacketWhoseRepairsThePathOutlived) {
  detector_.report_failure(kStart);
  EXPECT_EQ(get_exemption_time(-21ms), kNever);
}

TEST_F(OutageDetectorTest, AQueueExplainsASilenceUntilItHasEnded) {
  detector_.report_failure(kStart);
  detector_.handle_contact(kStart, kStart, 400ms);
  EXPECT_EQ(get_exemption_time(0ms), kStart + 800ms);
  detector_.handle_contact(kStart, kStart + 1ms);
  EXPECT_EQ(get_exemption_time(0ms), kStart + 800ms);
  detector_.handle_contact(kStart, kStart + 100ms);
  EXPECT_EQ(get_exemption_time(0ms), kStart + 100ms + kConfirmationTime);
}

TEST_F(OutageDetectorTest, ASenderThatStopsWithItsPathCausesNoOutage) {
  detector_.report_failure(kStart - 1s);
  const auto get_time = [&](Duration sender_time) {
    return detector_.get_exemption_time(kStart, 20ms, kConfirmationTime, kDistantPast, kStart + sender_time);
  };
  EXPECT_EQ(get_time(20ms), kNever);
  EXPECT_EQ(get_time(60ms), kStart + kConfirmationTime);
}

TEST_F(OutageDetectorTest, TheReceiversOwnProofOverridesAQueue) {
  detector_.handle_contact(kStart, kStart, 3s);
  detector_.confirm_failure(kStart + 600ms);
  EXPECT_EQ(get_exemption_time(0ms), kStart + 600ms);
}

TEST_F(OutageDetectorTest, LocalPauseIsNoSilence) {
  detector_.report_failure(kStart);
  detector_.handle_resume(kStart + 2s);
  EXPECT_EQ(get_exemption_time(0ms), kStart + 2s + kConfirmationTime);
}

TEST_F(OutageDetectorTest, OnlyAConfirmedOutageHasAGracePeriod) {
  detector_.report_failure(kStart);
  detector_.handle_contact(kStart + 200ms, kStart + 200ms);
  EXPECT_EQ(get_exemption_time(100ms), kNever);
  detector_.handle_contact(kStart + 2s, kStart + 2s);
  detector_.report_recovery();
  EXPECT_EQ(get_exemption_time(2s + OutageDetector::kGracePeriod), kDistantPast);
  EXPECT_EQ(get_exemption_time(2001ms + OutageDetector::kGracePeriod), kNever);
}

TEST_F(OutageDetectorTest, GracePeriodEndsBeforeTheLinkHasBeenUpForOneSecond) {
  detector_.report_failure(kStart);
  detector_.handle_contact(kStart + 2s, kStart + 2s);
  detector_.report_recovery();
  EXPECT_EQ(detector_.get_exemption_time(kStart + 2100ms, 20ms, kConfirmationTime, kStart + 2700ms), kDistantPast);
  EXPECT_EQ(detector_.get_exemption_time(kStart + 2100ms, 20ms, kConfirmationTime, kStart + 2900ms), kNever);
}

TEST_F(OutageDetectorTest, ShortOutageDoesNotCountForAClassWithALongerConfirmationTime) {
  detector_.report_failure(kStart + 100ms);
  EXPECT_EQ(detector_.get_exemption_time(kStart, 20ms, 1s), kStart + 1s);
  detector_.handle_contact(kStart + 600ms, kStart + 600ms);
  EXPECT_EQ(get_exemption_time(100ms), kDistantPast);
  EXPECT_EQ(detector_.get_exemption_time(kStart + 100ms, 20ms, 1s), kNever);
}

}  // namespace
}  // namespace kestrel
