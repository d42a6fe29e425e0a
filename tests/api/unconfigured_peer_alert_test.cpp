// The alert about messages that a removed peer has left in the store.
#include <gtest/gtest.h>

#include "api/snapshot.hpp"

namespace kestrel {
namespace {

TEST(UnconfiguredPeerAlertTest, NamesAPeerWithStoredExpiredOrUnreadMessages) {
  for (const auto member : {&BulkUsage::stored, &BulkUsage::expired, &BulkUsage::inbox}) {
    Snapshot snapshot({}, std::make_shared<FleetStatus>());
    snapshot.bulk.is_available = true;
    snapshot.bulk.peers = {{.name = "drone-1"}, {.name = "drone-2"}};
    (snapshot.bulk.peers[0].usage.*member).count = 1;
    const Json alerts = encode_alerts(snapshot);
    ASSERT_EQ(alerts.size(), 1U) << alerts;
    EXPECT_EQ(alerts[0]["peers"], Json({"drone-1"}));
  }
}

}  // namespace
}  // namespace kestrel
