#include "fleet/messages.hpp"

#include <gtest/gtest.h>

#include "engine/engine.hpp"

namespace kestrel {
namespace {

NodeSummary create_summary(std::size_t item_count, std::size_t name_size) {
  const std::string name(name_size, 'a');
  return {3,
          4,
          true,
          "10.99.0.9",
          {item_count, {name, "[fd00::1]:5600", StreamCause::kNotArriving, true, 4000, UINT32_MAX}},
          {item_count,
           {name, LinkType::kSerial, LinkHealth::kUnused, true, true, true, AllowanceState::kSpent, UINT64_MAX, 5}},
          {item_count, {"10.99.1.1/32", name}},
          std::vector<NameHash>(item_count, 0xfffefdfc),
          std::vector<NameHash>(item_count, 1)};
}

TEST(MessagesTest, EachKindSurvivesEncodingAndNoPrefixParses) {
  const DocumentId id{UINT64_MAX, UINT64_MAX};
  for (const FleetMessage& message :
       std::vector<FleetMessage>{Announcement{true,
                                              true,
                                              UINT32_MAX,
                                              {id, id},
                                              std::vector<NameHash>(150, 7),
                                              {Bytes(170), Bytes(kMaxAnnouncementListSize - 770)}},
                                 ChunkRequest{DocumentKind::kPriorities, id, 960},
                                 Chunk{DocumentKind::kRoster, id, 1 << 21, 1 << 21, Bytes(kChunkSize, 1)},
                                 SummaryUpdate{255, create_summary(2, 8)}, SummaryAck{9}}) {
    const Bytes bytes = encode_fleet_message(message);
    EXPECT_LE(bytes.size(), kMaxMessageSize);
    EXPECT_TRUE(parse_fleet_message(bytes) == message) << message.index();
    for (std::size_t size = 0; size < bytes.size(); ++size) {
      EXPECT_FALSE(parse_fleet_message(ByteView(bytes).first(size)));
    }
  }
}

TEST(MessagesTest, AnySummaryIsCutToOneMessageAndKeepsSomeOfEachList) {
  for (const std::size_t item_count : {1, 20, 1000}) {
    for (const std::size_t name_size : {1, 128}) {
      NodeSummary summary = create_summary(item_count, name_size);
      limit_summary_size(summary);
      EXPECT_LE(encode_fleet_message(SummaryUpdate{0, summary}).size(), kMaxMessageSize);
      EXPECT_FALSE(summary.streams.empty() || summary.links.empty() || summary.lost_peers.empty());
    }
  }
}

}  // namespace
}  // namespace kestrel
