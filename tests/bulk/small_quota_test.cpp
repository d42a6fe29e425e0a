// Quotas in which the size or the overhead of one message is significant.
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using SmallQuotaTest = BulkTransferTest;

TEST_F(SmallQuotaTest, FillRatioIsOneExactlyWhenNoPayloadFits) {
  network_.set_connected(0, 1, false);
  for (std::uint64_t max_bytes = 1; max_bytes < 2000; max_bytes += 9) {
    network_.update_settings(0, {.max_bytes = max_bytes});
    network_.run_for(1s);
    const double fill_ratio = get_status(0).outbox_fill_ratio;
    EXPECT_EQ(fill_ratio == 1, !try_post(1).has_value()) << "max_bytes=" << max_bytes;
  }
}

TEST_F(SmallQuotaTest, FillRatioCountsTheHeadroomOfTheLargestMessage) {
  network_.set_connected(0, 1, false);
  network_.update_settings(0, {.max_bytes = 100'000});
  for (const std::size_t large_size : {10'000, 26'000, 45'000}) {
    const MessageId id = post_message(large_size);
    for (const bool is_purged : {false, true}) {
      if (is_purged) {
        ASSERT_TRUE(network_.get_core(0).purge_messages({.id = id}, {}, network_.get_time(0)));
      }
      for (const std::size_t size : {5000, 100, 1}) {
        for (bool is_stored = true; is_stored;) {
          const bool is_full = get_status(0).outbox_fill_ratio == 1;
          is_stored = try_post(size).has_value();
          ASSERT_TRUE(size == 1 ? is_full != is_stored : !is_full || !is_stored) << "large_size " << large_size;
        }
      }
      EXPECT_GT(get_status(0).used_bytes + (is_purged ? 25'000 : std::max<std::size_t>(large_size, 25'000)), 99'700);
      network_.restart_node(0);
      network_.run_for(1s, 100ms);
      EXPECT_EQ(get_status(0).outbox_fill_ratio, 1);
    }
    ASSERT_TRUE(network_.get_core(0).purge_messages({}, {}, network_.get_time(0)));
    EXPECT_EQ(get_status(0).outbox_fill_ratio, 0);
  }
}

TEST(BulkSmallQuotaTest, TwoFullOutboxesEmptyEachOther) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    SeededRandom random(seed);
    TestNetwork network(2, seed);
    network.set_connected(0, 1, false);
    const auto get_address = [](std::size_t node) { return StreamAddress{fmt::format("node-{}", 1 - node), "log"}; };
    std::size_t unread_count = 0;
    for (const std::size_t node : {0, 1}) {
      const std::uint64_t max_bytes = 100'000 + random.draw_integer() % 100'000;
      network.update_settings(node, {.max_bytes = max_bytes});
      // The sizes fall, so that small messages can take what the first one has left. Each fits the other's quota.
      for (std::size_t size = 20'000 + random.draw_integer() % 70'000; size > 10; size = size * 4 / 5) {
        if (random.draw_uniform() < 0.1) network.restart_node(node);
        const Bytes payload(size);
        const auto receipt =
            network.get_core(node).post_message(get_address(node), payload, {}, network.get_time(node));
        ASSERT_TRUE(receipt || receipt.error().code == BulkErrorCode::kStorageFull);
        unread_count += receipt ? 1 : 0;
      }
      EXPECT_GT(network.get_core(node).get_status().used_bytes, max_bytes / 2 - 1000);
    }
    network.set_connected(0, 1, true);
    for (int round = 0; round < 200 && unread_count > 0; ++round) {
      network.run_for(500ms, 100ms);
      for (const std::size_t node : {0, 1}) {
        BulkCore& core = network.get_core(node);
        while (const auto message = core.read_inbox(get_address(node), network.get_time(node)).value()) {
          ASSERT_TRUE(core.acknowledge_message(get_address(node), message->id, network.get_time(node)));
          --unread_count;
        }
      }
    }
    EXPECT_EQ(unread_count, 0) << "seed " << seed;
  }
}

TEST_F(BulkTransferTest, HeadroomOfALargeMessageEndsWithItsPurge) {
  network_.set_connected(0, 1, false);
  network_.update_settings(0, {.max_bytes = 100'000});
  const MessageId id = post_message(45'000);
  EXPECT_EQ(get_error_code(try_post(20'000)), BulkErrorCode::kStorageFull);
  ASSERT_TRUE(network_.get_core(0).purge_messages({.id = id}, {}, network_.get_time(0)));
  for (int count = 0; count < 7; ++count) EXPECT_TRUE(try_post(10'000));
}

}  // namespace
}  // namespace kestrel
