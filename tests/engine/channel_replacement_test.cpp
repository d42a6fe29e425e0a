// The bulk channel after a fast path has died with its bytes in flight.
#include "network_assertions.hpp"

namespace kestrel {
namespace {

// Both hosts upload, and host 0 has a waiting stream.
void start_uploads(EngineNetwork& network) {
  for (const std::size_t index : {0, 1}) network.get_host(index).set_channel_size(1'000'000'000);
  network.get_host(0).has_waiting_stream = true;
  network.start_engines(4s);
}

class ChannelPolicyTest : public testing::TestWithParam<Policy> {};

TEST_P(ChannelPolicyTest, WaitingStreamSkipsTheBytesOfADeadPath) {
  for (const TestMedium& slow : {make_radio(), make_radio(0.1), TestMedium{"thin", 50ms, 0.1, 100}}) {
    for (const bool do_both_wait : {false, true}) {
      SCOPED_TRACE(testing::Message() << slow.name << " loss=" << slow.loss << " do_both_wait=" << do_both_wait);
      EngineNetwork network(2, {make_mesh(), slow});
      for (const std::size_t index : {0, 1}) {
        network.get_host(index).settings.classes[to_index(TrafficClass::kBulk)].policy = GetParam();
      }
      network.get_host(1).has_waiting_stream = do_both_wait;
      start_uploads(network);
      network.media[0].is_up = {false, false};
      network.run_for(30s);
      for (const std::size_t index : {0, 1}) {
        EXPECT_EQ(network.get_host(index).channel_open_count, 2);
        EXPECT_GT(network.get_host(index).channels[1 - index].received_bytes, 0);
      }
      network.media[0].is_up = {true, true};
      network.run_for(6s);
      EXPECT_GT(network.get_host(1).channels[0].received_bytes, 1'000'000);
      EXPECT_THAT(network.checker.get_violations(), testing::IsEmpty());
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Policies, ChannelPolicyTest,
                         testing::Values(Policy::kStripe, Policy::kFec, Policy::kDuplicate));

TEST(ChannelReplacementTest, LateFramesOfTheOldChannelDeliverNothing) {
  for (const Duration delay : {4s, 12s}) {
    EngineNetwork network(2, {make_mesh(), make_radio()});
    start_uploads(network);
    network.media[0].hold_end = network.get_time() + delay;
    network.run_for(delay + 6s);
    EXPECT_EQ(network.get_host(1).channel_open_count, 2);
    EXPECT_GT(network.get_host(1).channels[0].received_bytes, 1'000'000);
    EXPECT_THAT(network.checker.get_violations(), testing::IsEmpty());
  }
}

TEST(ChannelReplacementTest, ChannelStaysWithoutAWaitingStreamOrWithAnotherFastPath) {
  for (const bool has_fast_path : {false, true}) {
    EngineNetwork network(2, {make_mesh(0.1), has_fast_path ? make_lte(0.1) : make_radio()});
    start_uploads(network);
    network.get_host(0).has_waiting_stream = has_fast_path;
    network.media[0].is_up = {false, false};
    network.run_for(10s);
    EXPECT_EQ(network.get_host(1).channel_open_count, 1);
  }
}

}  // namespace
}  // namespace kestrel
