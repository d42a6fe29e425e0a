// The ledgers of released versions open with every entry, also after a kill during the migration.
#include <gtest/gtest.h>
#include <sys/wait.h>

#include "bulk/database.hpp"
#include "files/receiver.hpp"
#include "sync_interceptor.hpp"
#include "test_files.hpp"

namespace kestrel {
namespace {

// As commit 9ef4fe4 writes it.
constexpr const char* kFormat1 = R"(
PRAGMA user_version = 1;
CREATE TABLE files (peer TEXT, id BLOB, sequence INTEGER, hash BLOB, PRIMARY KEY (peer, id)) WITHOUT ROWID;
CREATE INDEX files_by_age ON files (peer, sequence);
INSERT INTO files VALUES
  ('sender', x'fd03ab4f9da33fa27ffc82fdda366cce', 1, x'2cf24dba5fb0a30e26e83b2ac5b9e29e1b161e5c1fa7425e73043362938b9824'),
  ('sender', x'6a0a361064a6945d9c93c6888e2ccbaa', 3, x'd9298a10d1b0735837dc4bd85dac641b0f3cef27a47e5d53a54f2f3f5b2fcffa'),
  ('sender', x'8074262dd2ad426933c1ecdaa3a9577d', 4, x'5edd1832df25e2f1a72585c0ee55c1e585e7f4902eb1d15f7abf1c71c1b296ae'))";

// The dump of a ledger that a daemon of commit ba2e32f wrote: two files of a command with one name, a released file of
// the outbox, and an unfinished file.
constexpr const char* kFormat3 = R"(
PRAGMA user_version = 3;
CREATE TABLE files (peer TEXT, id BLOB, sequence INTEGER, hash BLOB, name BLOB, is_copied INTEGER,
  PRIMARY KEY (peer, id)) WITHOUT ROWID;
CREATE INDEX files_by_age ON files (peer, sequence);
CREATE TABLE partial_files (peer TEXT, id BLOB, size INTEGER, PRIMARY KEY (peer, id)) WITHOUT ROWID;
CREATE TABLE peer_names (key INTEGER PRIMARY KEY, storage_name TEXT, name TEXT, public_key BLOB, checksum INTEGER);
CREATE TABLE name_copies (key INTEGER PRIMARY KEY, storage_name TEXT, name TEXT, public_key BLOB, checksum INTEGER);
INSERT INTO files VALUES
  ('sender', x'fd03ab4f9da33fa27ffc82fdda366cce', 1,
    x'2cf24dba5fb0a30e26e83b2ac5b9e29e1b161e5c1fa7425e73043362938b9824', '', 1),
  ('sender', x'6a0a361064a6945d9c93c6888e2ccbaa', 3,
    x'd9298a10d1b0735837dc4bd85dac641b0f3cef27a47e5d53a54f2f3f5b2fcffa', 'a.d9298a10', 1),
  ('sender', x'8074262dd2ad426933c1ecdaa3a9577d', 4,
    x'5edd1832df25e2f1a72585c0ee55c1e585e7f4902eb1d15f7abf1c71c1b296ae', '', 0);
INSERT INTO partial_files VALUES ('sender', x'96b0790c6dea6297eb8d25607ce430c2', 131080);
INSERT INTO peer_names VALUES
  (1, 'sender', 'sender', x'3c828565777b21993d4bff3255cf85a3b390bef2a784883ca8e2c6c7775a0a38', 1999913623);
INSERT INTO name_copies SELECT * FROM peer_names)";

// Commit 1ac82ca adds this to format 3.
constexpr const char* kFormat4Additions = R"(
PRAGMA user_version = 4;
CREATE TABLE runs (number INTEGER PRIMARY KEY, id BLOB UNIQUE, release_count INTEGER);
INSERT INTO runs VALUES (1, x'07000000000000000000000000000000', 3))";

// The parameters are the format, and the index of the sync at which the first start is killed, or -1.
class LedgerMigrationTest : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  RecordResult apply_record(const FileRecord& record) { return receiver_.apply_records(peer_, {&record, 1}).at(0); }

  void start_and_kill(const std::vector<BulkPeer>& peers, int sync_index) {
    const pid_t process = fork();
    if (process == 0) {
      handle_sync = [&](int) {
        if (sync_index-- == 0) _exit(0);
        return 0;
      };
      receiver_.set_peers(peers);
      _exit(1);
    }
    int status = -1;
    ASSERT_EQ(waitpid(process, &status, 0), process);
    ASSERT_EQ(status, 0) << "the start has fewer syncs";
  }

  int format_ = std::get<0>(GetParam());
  TemporaryDirectory inbox_;
  FileReceiver receiver_{inbox_.get_path()};
  // Format 1 lacks the key, by which the entries follow a rename.
  std::string peer_ = format_ == 1 ? "sender" : "renamed";
};

TEST_P(LedgerMigrationTest, KeepsEveryEntryAndUnfinishedFile) {
  constexpr std::size_t kPartialBytes = 131080;
  const std::string large = make_random_text(2 * kPartialBytes);
  const FileId large_id = parse_file_id("96b0790c6dea6297eb8d25607ce430c2");
  inbox_.write_file(".kestrel/sender/" + format_hexadecimal(large_id), large.substr(0, kPartialBytes));
  Database(inbox_.get_path(".kestrel/.ledger.db"), nullptr)
      .execute_script(fmt::format("PRAGMA journal_mode = WAL; {}; {}", format_ == 1 ? kFormat1 : kFormat3,
                                  format_ == 4 ? kFormat4Additions : ""));
  Key key{};
  std::ranges::copy(parse_file_id("3c828565777b21993d4bff3255cf85a3"), key.begin());
  std::ranges::copy(parse_file_id("b390bef2a784883ca8e2c6c7775a0a38"), key.begin() + sizeof(FileId));
  if (const int sync_index = std::get<1>(GetParam()); sync_index >= 0) {
    start_and_kill({{PeerId{1}, peer_, key}}, sync_index);
  }
  receiver_.set_peers({{PeerId{1}, peer_, key}});

  const FileId moved_id = parse_file_id("8074262dd2ad426933c1ecdaa3a9577d");
  for (const auto& [id, content, name] :
       {std::tuple(parse_file_id("fd03ab4f9da33fa27ffc82fdda366cce"), "hello", ""),
        {parse_file_id("6a0a361064a6945d9c93c6888e2ccbaa"), "other", format_ == 1 ? "" : "a.d9298a10"},
        {moved_id, "moved", ""}}) {
    EXPECT_EQ(apply_record({.id = id, .version_id = id, .size = 5}),
              (RecordResult{RecordStatus::kDuplicate, 0, compute_hash(to_bytes(content)), name}));
  }
  EXPECT_EQ(apply_record({.id = {1}, .version_id = moved_id, .size = 5, .was_possibly_sent = format_ == 1}).status,
            RecordStatus::kUseVersionId);
  FileRecord rest = make_data_record(0, "large", large, kPartialBytes);
  rest.id = large_id;
  EXPECT_EQ(apply_record(rest).status, RecordStatus::kComplete);
  EXPECT_TRUE(read_tree(inbox_.get_path() / peer_) == (FileContents{{"large", large}}));

  const LedgerPosition position = apply_record({RecordType::kRelease, {1}, moved_id}).position;
  EXPECT_EQ(position.release_count, 1U);
  receiver_.set_peers({{PeerId{1}, peer_, key}});
  EXPECT_EQ(apply_record({RecordType::kRunQuery, position.run_id}), (RecordResult{RecordStatus::kPartial, 1}));
  EXPECT_EQ(apply_record({RecordType::kRunQuery, {7}}).offset, format_ == 4 ? 3U : 0U);
}

INSTANTIATE_TEST_SUITE_P(Formats, LedgerMigrationTest,
                         testing::Combine(testing::Values(1, 3, 4), testing::Range(-1, 7)));

}  // namespace
}  // namespace kestrel
