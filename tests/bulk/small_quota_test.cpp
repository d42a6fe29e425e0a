// Two nodes with small quotas fill their outboxes for each other during an outage.
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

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
