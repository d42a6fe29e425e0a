// A reload has the effect of a restart with the same settings.
#include "crypto/keys.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

TEST(ReloadTest, PathThatBothEndsRemoveCarriesNothing) {
  for (const Duration interval : {0ms, 10ms, 100ms, 700ms, 4000ms}) {
    for (const TestMedium& removed : {make_satellite(), make_lte(), make_radio(), TestMedium{"wire", 1ms}}) {
      SCOPED_TRACE(testing::Message() << removed.name << " interval_ms=" << interval / 1ms);
      EngineNetwork network(2, {make_mesh(), removed});
      network.start_engines();
      for (std::size_t index = 0; index < 2; ++index) {
        network.get_host(index).settings.peers[0].paths.pop_back();
        network.get_host(index).reload_settings();
        network.run_for(interval);
      }
      network.run_for(5s);
      std::size_t frame_count = 0;
      network.filter_frame = [&](const WireFrame& frame) {
        frame_count += frame.medium;
        return true;
      };
      network.run_traffic({{0, 1}, {1, 0}}, 23, 20ms, 3s);
      network.run_for(1s);
      EXPECT_EQ(frame_count, 0U);
      expect_delivery(network, 1);
    }
  }
}

TEST(ReloadTest, NewPrivateKeyEndsTheOldSessionsAndConnectsOnceThePeerHasIt) {
  for (const TestMedium& medium : {make_mesh(), make_radio(), make_satellite()}) {
    SCOPED_TRACE(medium.name);
    EngineNetwork network(2, {medium});
    network.start_engines();
    const Key private_key = generate_private_key(network.random);
    network.get_host(0).settings.private_key = private_key;
    network.get_host(0).reload_settings();
    network.run_for(2s);
    EXPECT_FALSE(network.get_host(0).get_peer_status(1).is_connected);
    network.get_host(1).settings.peers[0].public_key = derive_public_key(private_key);
    network.get_host(1).reload_settings();
    network.run_for(5s);
    network.run_traffic({{0, 1}, {1, 0}}, 23, 20ms, 3s);
    network.run_for(1s);
    expect_delivery(network, 1);
  }
}

TEST(ReloadTest, PathThatOneEndKeepsIsLearned) {
  EngineNetwork network(2, {make_mesh()});
  network.start_engines();
  network.get_host(0).settings.peers[0].paths.clear();
  network.get_host(0).reload_settings();
  network.run_for(3s);
  network.run_traffic({{0, 1}, {1, 0}}, 23, 20ms, 3s);
  network.run_for(1s);
  expect_delivery(network, 1);
}

TEST(ReloadTest, BulkTakesANewPolicyAndKeepsItsByteStream) {
  for (const double loss : {0.0, 0.2}) {
    EngineNetwork network(2, {{"mesh", 20ms, loss, 4000}, {"lte", 35ms, loss, 4000}});
    TestHost& sender = network.get_host(0);
    sender.set_channel_size(1'000'000'000);
    network.start_engines();
    std::uint64_t sent_bytes = 0;
    network.filter_frame = [&](const WireFrame& frame) {
      sent_bytes += frame.source == 0 ? frame.bytes.size() : 0;
      return true;
    };
    for (const Policy policy : {Policy::kDuplicate, Policy::kBest, Policy::kFec, Policy::kDuplicate, Policy::kStripe}) {
      SCOPED_TRACE(testing::Message() << kPolicyNames[to_index(policy)] << " loss=" << loss);
      sender.settings.classes[to_index(TrafficClass::kBulk)].policy = policy;
      sender.reload_settings();
      network.run_for(10s);
      const std::uint64_t initial_bytes = network.get_host(1).channels[0].received_bytes;
      sent_bytes = 0;
      network.run_for(5s);
      const std::uint64_t received_bytes = network.get_host(1).channels[0].received_bytes - initial_bytes;
      EXPECT_GT(received_bytes, 0U);
      if (loss == 0) {
        EXPECT_EQ(sent_bytes > received_bytes * 3 / 2, policy == Policy::kDuplicate);
      }
    }
    EXPECT_THAT(network.checker.get_violations(), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace kestrel
