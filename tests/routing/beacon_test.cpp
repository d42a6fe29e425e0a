#include "routing/beacon.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

Beacon make_beacon(std::uint8_t group_count) {
  Beacon beacon{
      .relays_traffic = true, .child_count = 3, .echoes = {{7, true, false, 99}}, .notices = {{5, {true, 6}}}};
  beacon.positions[0] = {{RootRank::kPost, 80ms, {NodeTag{1}, NodeTag{2}}}, 11, 12, 2, 13};
  for (std::uint8_t index = 0; index < group_count; ++index) {
    beacon.positions[0].groups.add_group(hash_group({{239, 1, 1, index}}));
  }
  return beacon;
}

Bytes encode_beacon(const Beacon& beacon) {
  std::array<std::uint8_t, 512> buffer;
  ByteWriter writer(buffer);
  write_beacon(writer, beacon);
  return copy_bytes(writer.get_written_bytes());
}

bool is_valid_beacon(ByteView bytes) {
  ByteReader reader(bytes);
  read_beacon(reader);
  return reader.is_valid();
}

TEST(BeaconTest, RoundTripsWithSparseAndDenseFilters) {
  for (const std::uint8_t group_count : {0, 3, 100}) {
    const Beacon beacon = make_beacon(group_count);
    const Bytes bytes = encode_beacon(beacon);
    ByteReader reader(bytes);
    const Beacon decoded = read_beacon(reader);
    EXPECT_TRUE(reader.is_valid());
    EXPECT_EQ(decoded.positions, beacon.positions);
    EXPECT_EQ(encode_beacon(decoded), bytes);
  }
}

TEST(BeaconTest, RefusesEveryTruncation) {
  const Bytes bytes = encode_beacon(make_beacon(3));
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(is_valid_beacon(ByteView(bytes).first(size)));
}

TEST(BeaconTest, RefusesAnUplinkWithoutARootAndAnExcessiveDepth) {
  Beacon beacon = make_beacon(0);
  beacon.positions[0].uplink.gateways.clear();
  EXPECT_FALSE(is_valid_beacon(encode_beacon(beacon)));
  beacon = make_beacon(0);
  beacon.positions[0].depth = kMaxMeshDepth + 1;
  EXPECT_FALSE(is_valid_beacon(encode_beacon(beacon)));
}

TEST(GroupFilterTest, ContainsItsGroupsAndFewAdjacentAddresses) {
  const GroupFilter filter = make_beacon(8).positions[0].groups;
  int false_positive_count = 0;
  for (int index = 0; index < 256; ++index) {
    const bool is_contained = filter.may_contain(hash_group({{239, 1, 1, static_cast<std::uint8_t>(index)}}));
    EXPECT_TRUE(is_contained || index >= 8);
    false_positive_count += is_contained && index >= 8 ? 1 : 0;
  }
  EXPECT_LE(false_positive_count, 5);
}

}  // namespace
}  // namespace kestrel
