// One flipped bit in a store, and a power loss after a restore.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bulk/schema.hpp"
#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMessageCount = 20;
constexpr std::size_t kFrameBytes = kPageBytes + 24;
constexpr std::size_t kVersionOffset = 63;

struct FlipResult {
  std::size_t missing_count = 0;
  bool is_noticed = false;
};

// Holds messages that have not been sent (node 0) or not been read (node 1).
class FlippedPair : public BulkTransferTest {
 public:
  FlippedPair(std::size_t node, bool is_in_log) : node_(node) {
    network_.set_connected(0, 1, node == 1);
    for (std::size_t index = 0; index < kMessageCount; ++index) {
      ids_.push_back(post_message(get_size(index)));
      network_.run_for(100ms, 50ms);
    }
    network_.run_for(1s, 100ms);
    if (!is_in_log) network_.restart_node(node);
    network_.run_for(1s, 100ms);
    disk_ = get_volume(node).take_snapshot();
  }

  static std::size_t get_size(std::size_t index) { return 300 + index; }
  Bytes& get_file(const std::string& name) { return disk_.at(name); }

  // Checks that each message arrives once and in order, or is reported as missing at both ends.
  FlipResult deliver_messages() {
    network_.restart_node(node_, disk_);
    network_.set_connected(0, 1, true);
    std::set<std::size_t> indexes;
    std::size_t next_index = 0;
    for (int tick = 0; tick < 60; ++tick, network_.advance_time(200ms)) {
      // The post itself may find the damage.
      if (tick >= 30 && ids_.size() == kMessageCount) {
        if (const auto receipt = try_post(get_size(kMessageCount))) ids_.push_back(receipt->id);
      }
      BulkCore& core = network_.get_core(1);
      while (const auto message = core.read_inbox({"node-0", "log"}, network_.get_time(1)).value_or(std::nullopt)) {
        const std::size_t index = message->payload.size() - get_size(0);
        EXPECT_EQ(message->id, ids_.at(index));
        if (!core.acknowledge_message({"node-0", "log"}, message->id, network_.get_time(1))) break;
        EXPECT_GE(index, next_index);
        EXPECT_TRUE(index == next_index || message->expired_count > 0 || message->follows_gap) << "message " << index;
        next_index = index + 1;
        indexes.insert(index);
      }
    }
    EXPECT_TRUE(indexes.contains(kMessageCount)) << testing::PrintToString(network_.get_node(node_).log);
    for (std::size_t index = 0; index < kMessageCount; ++index) {
      if (indexes.contains(index)) continue;
      const auto info = network_.get_core(0).get_message_info({"node-1", "log"}, ids_[index], network_.get_time(0));
      EXPECT_TRUE(info ? info->state == MessageState::kExpired : get_status(0).lost_count > 0) << "message " << index;
    }
    return {kMessageCount + 1 - indexes.size(), get_status(node_).counters.corrupt_store_count > 0};
  }

 private:
  void TestBody() override {}

  std::size_t node_;
  std::vector<MessageId> ids_;
  MemoryVolume::Snapshot disk_;
};

TEST(BulkBitFlipTest, DamagedPayloadInTheLogCostsOnlyItsMessage) {
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    for (const bool is_newest_copy : {false, true}) {
      SCOPED_TRACE(fmt::format("message {}, newest copy {}", index, is_newest_copy));
      FlippedPair pair(0, true);
      Bytes& log = pair.get_file(kLogName);
      const Bytes prefix = make_payload(FlippedPair::get_size(index), 16);
      const auto match = is_newest_copy ? std::ranges::find_end(log, prefix) : std::ranges::search(log, prefix);
      ASSERT_FALSE(match.empty());
      match.front() ^= 1;
      const FlipResult result = pair.deliver_messages();
      EXPECT_LE(result.missing_count, 1);
      EXPECT_TRUE(result.is_noticed);
    }
  }
}

TEST(BulkBitFlipTest, DamagedHeaderOfTheLogOrOfAFrameCostsNothing) {
  std::vector<std::size_t> offsets;
  for (std::size_t offset = 0; offset < 32; offset += 3) offsets.push_back(offset);
  // The page number is left out: a wrong one destroys a page.
  for (std::size_t offset = 4; offset < 24; offset += 2) offsets.push_back(32 + offset * kFrameBytes + offset);
  for (const std::size_t offset : offsets) {
    SCOPED_TRACE(fmt::format("offset {}", offset));
    FlippedPair pair(0, true);
    pair.get_file(kLogName).at(offset) ^= 0x10;
    const FlipResult result = pair.deliver_messages();
    EXPECT_EQ(result.missing_count, 0);
    EXPECT_TRUE(result.is_noticed);
  }
}

TEST(BulkBitFlipTest, DamagedSaltOfAnyOfTheLastFramesCostsNothing) {
  for (std::size_t count = 1; count <= 14; ++count) {
    SCOPED_TRACE(fmt::format("frame {} from the end", count));
    FlippedPair pair(0, true);
    Bytes& log = pair.get_file(kLogName);
    log.at(log.size() - count * kFrameBytes + 8 + count % 8) ^= 1;
    EXPECT_EQ(pair.deliver_messages().missing_count, 0);
  }
}

std::size_t find_root_offset(const Bytes& database, const char* name) {
  MemoryVolume volume;
  volume.restore_snapshot({{kDatabaseName, database}});
  Database connection = open_database(volume, kDatabaseName, StoreAccess::kReadOnly);
  Query query = connection.start_query("SELECT rootpage FROM sqlite_schema WHERE name = ?", std::string_view(name));
  EXPECT_TRUE(query.fetch_row());
  return (query.get_integer(0) - 1) * kPageBytes;
}

// Returns the offsets of the cells of the table `name`, which must have one page.
std::vector<std::size_t> find_cells(const Bytes& database, const char* name) {
  const std::size_t page_offset = find_root_offset(database, name);
  const ByteView page = ByteView(database).subspan(page_offset, kPageBytes);
  std::vector<std::size_t> offsets;
  for (std::size_t index = 0; index < ByteReader(page.subspan(3)).read_integer(2); ++index) {
    offsets.push_back(page_offset + ByteReader(page.subspan(8 + 2 * index)).read_integer(2));
  }
  return offsets;
}

class BulkRowFlipTest : public testing::TestWithParam<std::size_t> {};

TEST_P(BulkRowFlipTest, DamagedKeyOfAMessageCostsOnlyThatMessage) {
  // A cell is its size, a header of 17 bytes, the epoch key and the sequence number.
  for (const std::size_t key_offset : {18, 19}) {
    for (const std::size_t index : {1, 4, 9, 10, 14, 19}) {
      for (const std::uint8_t mask : {0x01, 0x02, 0x08, 0x40, 0x80}) {
        SCOPED_TRACE(fmt::format("offset {}, message {}, mask {}", key_offset, index, mask));
        FlippedPair pair(GetParam(), false);
        Bytes& database = pair.get_file(kDatabaseName);
        const std::size_t cell = find_cells(database, "messages").at(index);
        ASSERT_EQ(database.at(cell + 19), index + 1);
        database.at(cell + key_offset) ^= mask;
        const FlipResult result = pair.deliver_messages();
        ASSERT_LE(result.missing_count, 1);
        ASSERT_TRUE(result.is_noticed);
      }
    }
  }
}

TEST_P(BulkRowFlipTest, DamagedEpochCostsNothing) {
  for (std::size_t offset = 0; offset < 40; ++offset) {
    SCOPED_TRACE(fmt::format("offset {}", offset));
    FlippedPair pair(GetParam(), false);
    Bytes& database = pair.get_file(kDatabaseName);
    database.at(find_cells(database, "epochs").at(0) + offset) ^= 1 << offset % 8;
    ASSERT_EQ(pair.deliver_messages().missing_count, 0);
  }
}

TEST_P(BulkRowFlipTest, DamagedStoreHeaderCostsNothing) {
  for (std::size_t offset = 0; offset < 30; ++offset) {
    SCOPED_TRACE(fmt::format("offset {}", offset));
    FlippedPair pair(GetParam(), false);
    Bytes& database = pair.get_file(kDatabaseName);
    // The log holds only a later copy of the header.
    pair.get_file(kLogName).clear();
    database.at(find_cells(database, "header").at(0) + offset) ^= 1 << offset % 3;
    ASSERT_EQ(pair.deliver_messages().missing_count, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Nodes, BulkRowFlipTest, testing::Values(0, 1));

// The cell of a chunk starts with two bytes of size and four of key. A page split can leave a second copy of it.
void flip_chunk_bits(Bytes& database, std::size_t index, std::ptrdiff_t cell_offset, std::uint8_t mask) {
  const Bytes prefix = make_payload(FlippedPair::get_size(index), 16);
  const Bytes key_end = {0x80, 0x00, 0x08};  // With the size of the row's header.
  for (auto payload = database.begin(); database.end() - payload >= std::ssize(prefix); ++payload) {
    if (!std::equal(prefix.begin(), prefix.end(), payload)) continue;
    const auto key = std::ranges::find_end(payload - 20, payload, key_end.begin(), key_end.end());
    if (!key.empty()) key.begin()[cell_offset - 4] ^= mask;
  }
}

TEST(BulkBitFlipTest, DamagedKeyOfAChunkCostsOnlyItsMessage) {
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    for (const std::uint8_t mask : {0x01, 0x08, 0x40}) {
      SCOPED_TRACE(fmt::format("message {}, mask {}", index, mask));
      FlippedPair pair(0, false);
      flip_chunk_bits(pair.get_file(kDatabaseName), index, 2, mask);
      ASSERT_EQ(pair.deliver_messages().missing_count, 1);
    }
  }
}

TEST(BulkBitFlipTest, AnyFlippedBitIsReportedAtBothEndsOrCostsNothing) {
  SeededRandom random(1);
  for (int round = 0; round < 200; ++round) {
    const bool is_in_log = round % 4 >= 2;
    FlippedPair pair(round % 2, is_in_log);
    Bytes& file = pair.get_file(is_in_log ? kLogName : kDatabaseName);
    std::size_t offset = random.draw_integer() % file.size();
    // Most bytes are unused zeros. A higher version is that of a store which must be left alone.
    while (file[offset] == 0 || offset == kVersionOffset) offset = random.draw_integer() % file.size();
    const std::uint64_t bit = random.draw_integer() % 8;
    file[offset] ^= 1 << bit;
    SCOPED_TRACE(fmt::format("round {}, offset {}, bit {}", round, offset, bit));
    pair.deliver_messages();
  }
}

TEST(BulkBitFlipTest, DamagedSchemaCostsNothing) {
  for (std::size_t offset = 0; offset < kPageBytes; offset += 37) {
    SCOPED_TRACE(fmt::format("offset {}", offset));
    FlippedPair pair(0, false);
    pair.get_file(kDatabaseName).at(offset) ^= 1 << offset % 8;
    ASSERT_EQ(pair.deliver_messages().missing_count, 0);
  }
}

// With a larger size, four bytes of the payload are read as the number of an overflow page.
TEST(BulkBitFlipTest, DamagedSizeOfAChunkIsNotTakenForAFullDisk) {
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    for (const std::uint8_t mask : {0x20, 0x40}) {
      SCOPED_TRACE(fmt::format("message {}, mask {}", index, mask));
      FlippedPair pair(1, false);
      flip_chunk_bits(pair.get_file(kDatabaseName), index, 0, mask);
      ASSERT_TRUE(pair.deliver_messages().is_noticed);
    }
  }
}

// Of an incomplete commit, only one frame's header reaches the disk, over a frame of the log's previous pass that has
// the same page number.
TEST_F(BulkTransferTest, PowerLossInAReusedLogIsNotTakenForDamage) {
  network_.set_connected(0, 1, false);
  std::uint64_t count = 0;
  for (; get_volume(0).open_file(kLogName, StoreAccess::kReadOnly)->get_size() < kCheckpointBytes; ++count) {
    post_message(0);
  }
  for (int index = 0; index < 3; ++index, ++count) post_message(0);
  const MemoryVolume::Snapshot snapshot = get_volume(0).take_snapshot();
  for (std::size_t frame = 40; frame < 50; ++frame) {
    MemoryVolume::Snapshot disk = snapshot;
    const MutableByteView log = disk.at(kLogName);
    // The salt and the checksum of the first frame.
    copy_bytes(log.subspan(32 + 8, 16), log.subspan(32 + frame * kFrameBytes + 8));
    network_.cut_power(0);
    network_.restart_node(0, disk);
    network_.advance_time(10ms);
    EXPECT_EQ(get_status(0).counters.corrupt_store_count, 0) << "frame " << frame;
    EXPECT_EQ(get_status(0).usage.stored.count, count) << "frame " << frame;
  }
}

TEST_F(BulkTransferTest, RestoredStoreIsDurableBeforeItConfirmsAMessage) {
  network_.set_connected(0, 1, false);
  std::vector ids = {post_message(100), post_message(100'000)};
  network_.restart_node(0);
  network_.run_for(1s);
  MemoryVolume::Snapshot backup = get_volume(0).take_snapshot();
  backup.at(kLogName).clear();
  network_.cut_power(0);
  get_volume(0).restore_unsynced_snapshot(backup);
  network_.start_node(0);
  ids.push_back(post_message(200));
  reboot_node(0);
  network_.set_connected(0, 1, true);
  network_.run_for(2s);
  EXPECT_EQ(consume_inbox(), ids);
}

}  // namespace
}  // namespace kestrel
