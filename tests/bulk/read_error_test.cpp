// A disk on which a part of all reads fails.
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

class BulkReadErrorTest : public BulkTransferTest, public testing::WithParamInterface<double> {};

// The peer's traffic holds off the idle timeout, and an attempt to write reads far more than a read-only store.
TEST_P(BulkReadErrorTest, StoreReopensWithinASecondAfterIntermittentErrors) {
  SeededRandom random(1);
  int stream_index = 0;
  const auto post_for = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 400ms, network_.run_for(400ms, 100ms)) {
      post_message(10, std::to_string(++stream_index));
    }
  };
  post_for(10s);
  for (const Duration failure_time : {3s, 7s, 12s, 20s}) {
    int write_count = 0;
    // The first write fails, so that the store closes although its pages are cached.
    get_volume(1).set_fault_injector([&](DiskOperation operation) {
      const bool is_failing =
          operation == DiskOperation::kRead ? random.draw_uniform() < GetParam() : ++write_count == 1;
      return is_failing ? DiskOutcome::kFail : DiskOutcome::kSucceed;
    });
    post_for(failure_time);
    get_volume(1).set_fault_injector({});
    post_for(1200ms);
    ASSERT_TRUE(get_status(1).is_available) << "after " << failure_time / 1s << " s";
  }
}

INSTANTIATE_TEST_SUITE_P(ErrorRatios, BulkReadErrorTest, testing::Values(0.002, 0.005, 0.01, 0.02, 0.1, 1.0));

}  // namespace
}  // namespace kestrel
