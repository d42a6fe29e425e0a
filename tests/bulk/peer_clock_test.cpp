// Lifetimes across a reboot of the sender whose wall clock is wrong.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::array<Duration, 7> kClockSteps = {-100'000h, -1h, -100s, 0s, 100s, 1h, 100'000h};

class BulkPeerClockTest : public BulkTransferTest {
 protected:
  MessageId post_during_outage() {
    network_.run_for(2s, 100ms);
    network_.set_connected(0, 1, false);
    return post_message(10);
  }

  void reboot_sender(Duration downtime, Duration clock_step) {
    network_.cut_power(0);
    network_.advance_time(downtime);
    network_.get_node(0).wall_offset += clock_step;
    network_.start_node(0);
    network_.run_for(1s, 100ms);
  }

  std::vector<MessageId> end_outage() {
    network_.set_connected(0, 1, true);
    network_.run_for(2s, 100ms);
    return consume_inbox();
  }
};

TEST_F(BulkPeerClockTest, MessageArrivesExactlyIfItsTrueAgeIsWithinTheLifetime) {
  network_.get_node(0).wall_offset = 1'000'000h;
  for (const Duration step : kClockSteps) {
    for (const Duration downtime : {1s, 300s, 590s, 610s, 100'000s}) {
      SCOPED_TRACE(fmt::format("step {} s, downtime {} s", step / 1s, downtime / 1s));
      const MessageId id = post_during_outage();
      reboot_sender(downtime, step);
      EXPECT_EQ(get_info(id).state, MessageState::kStored);
      network_.restart_node(1);
      EXPECT_EQ(end_outage(), downtime < 600s ? std::vector{id} : std::vector<MessageId>{});
      EXPECT_EQ(get_info(id).state, downtime < 600s ? MessageState::kDelivered : MessageState::kExpired);
    }
  }
}

TEST_F(BulkPeerClockTest, CorrectionOutlastsRestartsAndSparesLaterMessages) {
  network_.get_node(0).wall_offset = 1'000'000h;
  for (const Duration step : kClockSteps) {
    SCOPED_TRACE(fmt::format("step {} s", step / 1s));
    // The receiver has no space, so it answers and takes no message.
    network_.update_settings(1, {.max_bytes = 0});
    const MessageId first_id = post_during_outage();
    reboot_sender(100s, step);
    const MessageId second_id = post_message(20);
    reboot_sender(0s, 1h);
    const MessageId third_id = post_message(30);
    ASSERT_THAT(end_outage(), IsEmpty());
    network_.restart_node(0);
    EXPECT_NEAR(to_seconds(get_info(first_id).remaining_lifetime), 496, 1);
    // The peer bounds only the sum of both downtimes.
    EXPECT_NEAR(to_seconds(get_info(second_id).remaining_lifetime), 547, 52);
    EXPECT_NEAR(to_seconds(get_info(third_id).remaining_lifetime), 598, 1);
    network_.update_settings(1, {});
    EXPECT_THAT(end_outage(), ElementsAre(first_id, second_id, third_id));
  }
}

TEST_F(BulkPeerClockTest, WallClockDecidesIfThePeerHasRebootedToo) {
  for (const Duration downtime : {100s, 700s}) {
    const MessageId id = post_during_outage();
    reboot_sender(downtime, 0s);
    reboot_node(1);
    EXPECT_EQ(end_outage(), downtime < 600s ? std::vector{id} : std::vector<MessageId>{});
  }
}

TEST_F(BulkPeerClockTest, WallClockThatIsCorrectedBeforeThePeerAnswersCounts) {
  network_.get_node(0).wall_offset = 1'000'000h;
  network_.set_connected(0, 1, false);
  for (const Duration step : {0h, 1h, 100'000h}) {
    for (const Duration downtime : {550s, 650s}) {
      SCOPED_TRACE(fmt::format("step {} s, downtime {} s", step / 1s, downtime / 1s));
      const MessageId id = post_during_outage();
      reboot_sender(downtime, step);
      reboot_node(1);
      network_.get_node(0).wall_offset -= step;
      EXPECT_EQ(end_outage(), downtime < 600s ? std::vector{id} : std::vector<MessageId>{});
    }
  }
}

// A host without a real-time clock boots with the time of its stop, and may get the correct time later.
class BulkLaggingClockTest : public BulkPeerClockTest {
 protected:
  static constexpr Duration kCorrectOffset = 500'000h;

  void reset_clocks() {
    for (const std::size_t node : {0, 1}) {
      network_.get_node(node).wall_offset = kCorrectOffset;
      network_.restart_node(node);
    }
  }
  void correct_sender_clock() {
    network_.get_node(0).wall_offset = kCorrectOffset;
    network_.run_for(6s, 100ms);
  }
  void check_arrival(MessageId id, Duration age) {
    EXPECT_EQ(end_outage(), age < 600s ? std::vector{id} : std::vector<MessageId>{}) << "age " << age / 1s << " s";
  }
};

TEST_F(BulkLaggingClockTest, JumpOfThePeersWallClockIsNoDowntime) {
  reset_clocks();
  network_.run_for(1s);
  reboot_sender(1h, -2h);
  for (const Duration step : {-490'000h, -1h, 1h, 24h}) {
    for (const Duration downtime : {1s, 590s, 610s}) {
      reset_clocks();
      const MessageId id = post_during_outage();
      network_.get_node(1).wall_offset += step;
      reboot_sender(downtime, 0s);
      reboot_node(1);
      check_arrival(id, downtime);
    }
  }
}

TEST_F(BulkLaggingClockTest, CorrectionAfterTheStartCountsAlsoInALaterBoot) {
  for (const bool has_second_boot : {false, true}) {
    for (const Duration downtime : {100s, 550s, 650s, 100'000s}) {
      reset_clocks();
      const MessageId id = post_during_outage();
      network_.get_node(1).wall_offset -= downtime;
      reboot_sender(downtime, -downtime);
      correct_sender_clock();
      if (has_second_boot) reboot_sender(1s, 0s);
      reboot_node(1);
      check_arrival(id, downtime);
    }
  }
}

TEST_F(BulkLaggingClockTest, MessageIsNotChargedWithADowntimeBeforeItsPost) {
  for (const bool is_corrected : {false, true}) {
    for (const bool does_peer_reboot : {false, true}) {
      for (const Duration downtime : {100s, 650s}) {
        reset_clocks();
        network_.run_for(2s, 100ms);
        network_.set_connected(0, 1, false);
        reboot_sender(10h, -10h - 1min);
        if (is_corrected) correct_sender_clock();
        const MessageId id = post_message(10);
        reboot_sender(downtime, is_corrected ? -downtime : Duration{});
        if (is_corrected) correct_sender_clock();
        if (does_peer_reboot) reboot_node(1);
        check_arrival(id, downtime);
      }
    }
  }
}

TEST_F(BulkLaggingClockTest, StepOfThePeersClockDuringASessionIsNoDowntime) {
  reset_clocks();
  network_.run_for(1s);
  reboot_sender(1h, -2h);
  for (const Duration error : {-1h, 1h}) {
    for (const Duration downtime : {100s, 3700s}) {
      network_.get_node(0).wall_offset = kCorrectOffset + std::min(error, {});
      network_.get_node(1).wall_offset = kCorrectOffset + error;
      for (const std::size_t node : {0, 1}) network_.restart_node(node);
      network_.run_for(30s, 100ms);
      network_.get_node(1).wall_offset = kCorrectOffset;
      network_.run_for(10s, 100ms);
      const MessageId id = post_during_outage();
      reboot_sender(downtime, -downtime);
      correct_sender_clock();
      reboot_node(1);
      check_arrival(id, downtime);
    }
  }
}

TEST_F(BulkLaggingClockTest, LagFromBeforeTheRebootIsNoDowntimeWhenTheClockIsSetAfterTheStart) {
  reset_clocks();
  network_.run_for(1s);
  for (const Duration downtime : {100s, 650s}) {
    reboot_sender(1h, -2h);
    const MessageId id = post_during_outage();
    reboot_sender(downtime, -downtime);
    correct_sender_clock();
    reboot_node(1);
    check_arrival(id, downtime);
  }
}

TEST_F(BulkPeerClockTest, MessageExpiresWithoutThePeerOnceTheUptimeExceedsItsLifetime) {
  const MessageId id = post_during_outage();
  reboot_sender(1s, 1h);
  network_.run_for(590s, 1s);
  EXPECT_EQ(get_status(0).usage.stored.count, 1);
  network_.run_for(11s, 1s);
  EXPECT_EQ(get_status(0).usage.expired.count, 1);
  EXPECT_EQ(retry_messages(), 1);
  EXPECT_THAT(end_outage(), ElementsAre(id));
}

TEST_F(BulkPeerClockTest, RemainingLifetimeCountsADowntimeThatThePeerHasNotConfirmed) {
  for (const Duration downtime : {100s, 700s}) {
    const MessageId id = post_during_outage();
    reboot_sender(downtime, 0s);
    EXPECT_EQ(get_info(id).remaining_lifetime, std::max<Duration>(599s - downtime, 0s));
    end_outage();
  }
}

TEST_F(BulkPeerClockTest, TimeToOpenTheStoreCountsOnce) {
  network_.update_settings(1, {.max_bytes = 0});
  const MessageId id = post_during_outage();
  network_.cut_power(0);
  // The wall clock advances during the step that opens the store, whose monotonic time was read before it.
  get_volume(0).set_fault_injector([&](DiskOperation) {
    network_.get_node(0).wall_offset = 500ms;
    return DiskOutcome::kSucceed;
  });
  network_.start_node(0);
  end_outage();
  EXPECT_EQ(get_info(id).remaining_lifetime, 598s);
}

TEST_F(BulkPeerClockTest, ReadOnlyStoreCorrectsLifetimesToo) {
  for (const Duration downtime : {100s, 700s}) {
    const MessageId id = post_during_outage();
    get_volume(0).set_fault_injector([](DiskOperation operation) {
      return operation == DiskOperation::kWrite ? DiskOutcome::kFail : DiskOutcome::kSucceed;
    });
    reboot_sender(downtime, downtime < 600s ? 1h : -1h);
    network_.set_connected(0, 1, true);
    network_.run_for(15s, 100ms);
    ASSERT_FALSE(get_status(0).is_available);
    EXPECT_EQ(end_outage(), downtime < 600s ? std::vector{id} : std::vector<MessageId>{});
    get_volume(0).set_fault_injector({});
    network_.run_for(10s, 100ms);
  }
}

}  // namespace
}  // namespace kestrel
