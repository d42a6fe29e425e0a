#include "engine/node/peer_directory.hpp"

#include <gmock/gmock.h>

namespace kestrel {
namespace {

using testing::ElementsAre;

TEST(PeerDirectory, MovesOnlyThePeersThatNeedThePrimaryShard) {
  EngineSettings settings{.links = {{.name = "radio", .type = LinkType::kSerial}}};
  for (std::uint8_t index = 0; index < 6; ++index) settings.peers.push_back({std::to_string(index), {index}});
  PeerDirectory directory({.count = 3});
  const auto assign_ids = [&] {
    directory.update_peers(settings);
    std::vector<std::size_t> ids;
    ids.reserve(settings.peers.size());
    for (const PeerSettings& peer : settings.peers) ids.push_back(to_index(directory.find_peer(peer.name).value()));
    return ids;
  };
  EXPECT_THAT(assign_ids(), ElementsAre(0, 1, 2, 3, 4, 5));
  settings.peers[1].paths.push_back({"radio"});
  EXPECT_THAT(assign_ids(), ElementsAre(0, 6, 2, 3, 4, 5));
  settings.peers[3].allowed_ips = settings.peers[5].allowed_ips = {*parse_prefix("10.1.0.0/16")};
  EXPECT_THAT(assign_ids(), ElementsAre(0, 6, 2, 3, 4, 9));
  settings.peers[0].public_key[0] = 99;
  EXPECT_THAT(assign_ids(), ElementsAre(10, 6, 2, 3, 4, 9));
}

}  // namespace
}  // namespace kestrel
