#include <gtest/gtest.h>

#include "daemon/data_plane.hpp"

namespace kestrel {
namespace {

TEST(ShardCount, GrowsWithThePeersUpToOneForEachCpu) {
  Config config;
  for (const auto& [peer_count, cpu_count, expected_count] : std::vector<std::array<std::size_t, 3>>{
           {0, 8, 1}, {400, 64, 1}, {401, 64, 2}, {1000, 1, 1}, {1000, 4, 3}, {4000, 8, 8}, {20'000, 256, 32}}) {
    config.engine.peers.resize(peer_count);
    EXPECT_EQ(choose_shard_count(config, cpu_count), expected_count) << peer_count << " peers, " << cpu_count;
  }
  config.node.shard_count = 5;
  EXPECT_EQ(choose_shard_count(config, 1), 5U);
  EXPECT_EQ(choose_shard_count({}, 8, 401), 2U);
}

TEST(ShardOutbox, BoundsPacketsReservesRoomForCommandsAndKeepsStateUpdates) {
  ShardOutbox outbox;
  for (const TrafficClass traffic_class : {TrafficClass::kVideo, TrafficClass::kCommand}) {
    for (std::size_t index = 0; index < ShardOutbox::kMaxPendingCount; ++index) {
      ASSERT_TRUE(outbox.add_task({traffic_class}));
    }
    EXPECT_FALSE(outbox.add_task({traffic_class}));
  }
  EXPECT_TRUE(outbox.add_task({}));
  const std::size_t task_count = outbox.take_batch().size();
  EXPECT_FALSE(outbox.add_task({TrafficClass::kVideo}));
  outbox.finish_tasks(task_count);
  EXPECT_TRUE(outbox.add_task({TrafficClass::kVideo}));
}

}  // namespace
}  // namespace kestrel
