// A DNS name has several addresses, of which only one answers.
#include "discovery_network.hpp"

namespace kestrel {
namespace {

TEST(SeveralAddressesTest, PeerIsReachedAtItsLastAddressAndStaysThere) {
  for (const bool is_metered : {false, true}) {
    EngineNetwork network(2, {make_lte()});
    TestHost& host = network.get_host(0);
    host.settings.links[0].is_metered = is_metered;
    host.settings.peers[0].paths = {{"lte", network.get_endpoint(0, 100), {network.get_endpoint(0, 1)}}};
    network.get_host(1).settings.peers[0].paths.clear();
    network.start_engines(0s);
    network.run_traffic({{0, 1}}, 20, 100ms, 4s);
    ASSERT_TRUE(host.get_peer_status(1).is_connected) << is_metered;

    host.reload_settings();
    network.media[0].is_up = {false, false};
    network.run_traffic({{0, 1}}, 20, 100ms, 5s);
    network.media[0].is_up = {true, true};
    network.run_traffic({{0, 1}}, 20, 100ms, 500ms);
    EXPECT_TRUE(host.get_peer_status(1).is_connected) << is_metered;
  }
}

TEST(SeveralAddressesTest, IdleMeteredPeerIsReachedAtItsLastAddress) {
  EngineNetwork network(2, {make_lte()});
  TestHost& host = network.get_host(0);
  host.settings.links[0].is_metered = true;
  host.settings.peers[0].paths = {{"lte", network.get_endpoint(0, 100), {network.get_endpoint(0, 1)}}};
  network.get_host(1).settings.peers[0].paths.clear();
  network.start_engines(5s);
  EXPECT_TRUE(host.get_peer_status(1).is_connected);
}

TEST(SeveralAddressesTest, ContactAtOneAddressOfAPostEndsTheQueriesToItsOthers) {
  DiscoveryNetwork network(3, {make_lte()});
  network.arrange_star();
  LinkSettings& link = network.get_settings(1).links[0];
  link.post_endpoints = {network.get_endpoint(0, 2), network.get_endpoint(0, 0)};
  link.post_aliases = {link.post_endpoints};
  for (const std::size_t host : {0, 1}) network.get_host(host).start_engine();
  network.run_for(2s);
  ASSERT_TRUE(network.is_connected(1, 0));
  std::size_t query_count = 0;
  network.filter_frame = [&](const WireFrame& frame) {
    query_count += frame.destination == 2 ? 1 : 0;
    return true;
  };
  network.run_for(60s);
  EXPECT_EQ(query_count, 0);
}

}  // namespace
}  // namespace kestrel
