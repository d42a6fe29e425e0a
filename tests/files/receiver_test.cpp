#include "files/receiver.hpp"

#include <gtest/gtest.h>

#include <set>

#include "bulk/disk_volume.hpp"
#include "files/ledger.hpp"
#include "files/space_budget.hpp"
#include "read_interceptor.hpp"
#include "sync_interceptor.hpp"
#include "test_files.hpp"

namespace kestrel {
namespace {

class ReceiverTest : public testing::Test {
 protected:
  ~ReceiverTest() override { handle_sync = {}; }

  RecordResult apply_record(const FileRecord& record, const std::string& peer = "drone") {
    return receiver_->apply_records(peer, {&record, 1}).at(0);
  }

  TemporaryDirectory directory_;
  fs::path inbox_ = directory_.get_path() / "inbox";
  fs::path files_ = inbox_ / "drone";
  fs::path partials_ = inbox_ / ".kestrel/drone";
  std::optional<FileReceiver> receiver_{inbox_};
};

TEST_F(ReceiverTest, PublishesOnlyTheCompleteFile) {
  EXPECT_EQ(apply_record(make_data_record(1, "a/b", "hello", 0, 2)), (RecordResult{RecordStatus::kPartial, 2}));
  EXPECT_EQ(read_tree(files_), FileContents{});
  fs::permissions(inbox_, fs::perms(0750));
  FileRecord last = make_data_record(1, "a/b", "hello", 2);
  last.modification_time_ns = 1'700'000'000'000'000'005;
  EXPECT_EQ(format_hexadecimal(apply_record(last).hash),
            "2cf24dba5fb0a30e26e83b2ac5b9e29e1b161e5c1fa7425e73043362938b9824");
  EXPECT_EQ(read_tree(files_), (FileContents{{"a/b", "hello"}}));
  struct stat status{};
  stat((files_ / "a/b").c_str(), &status);
  EXPECT_EQ(status.st_mode & 0777, 0640U);
  EXPECT_EQ(get_file_version(status).modification_time_ns, last.modification_time_ns);
}

TEST_F(ReceiverTest, HidesANewInboxFromOtherUsers) {
  const mode_t previous_umask = umask(022);
  apply_record(make_data_record(1, "a", "hello"));
  umask(previous_umask);
  EXPECT_EQ(fs::status(inbox_).permissions(), fs::perms(0700));
  EXPECT_EQ(fs::status(files_ / "a").permissions(), fs::perms(0600));
}

TEST_F(ReceiverTest, ReportsItsOffsetAfterAGapAndARestart) {
  apply_record(make_data_record(1, "a", "hello", 0, 2));
  receiver_.emplace(inbox_);
  EXPECT_EQ(apply_record(make_data_record(1, "a", "hello", 3)), (RecordResult{RecordStatus::kPartial, 2}));
  EXPECT_EQ(apply_record({.id = {1}, .size = 5}), (RecordResult{RecordStatus::kPartial, 2}));
  EXPECT_EQ(apply_record(make_data_record(1, "a", "hello", 2)).status, RecordStatus::kComplete);
}

TEST_F(ReceiverTest, UnreleasedEntryAnswersAnOfferOnlyIfItsContentsWerePublished) {
  FileRecord first = make_data_record(1, "a", "first");
  FileRecord second = make_data_record(1, "a", "second");
  first.is_moved = second.is_moved = true;
  second.id[kNameIdBytes] = 1;
  apply_record(first);
  // As after a crash before the rename.
  fs::rename(files_ / "a", partials_ / format_hexadecimal(first.id));
  const FileRecord offer{.id = {7}, .version_id = {7}, .size = 5, .hash = first.hash, .source_id = first.id};
  EXPECT_EQ(apply_record(offer).status, RecordStatus::kPartial);
  apply_record(second);
  EXPECT_EQ(apply_record(offer).status, RecordStatus::kPartial);
  apply_record({.type = RecordType::kDiscard, .id = first.id});
  EXPECT_EQ(apply_record(offer).status, RecordStatus::kPartial);

  FileRecord second_offer{.id = {8}, .version_id = {8}, .size = 6, .hash = first.hash, .source_id = second.id};
  EXPECT_EQ(apply_record(second_offer).status, RecordStatus::kPartial);
  second_offer.hash = second.hash;
  EXPECT_EQ(apply_record(second_offer).status, RecordStatus::kDuplicate);
}

TEST_F(ReceiverTest, IgnoresBytesThatWereNeverSynced) {
  apply_record(make_data_record(1, "a", {"he\0\0\0", 5}, 0, 2));
  std::ofstream(fs::directory_iterator(partials_)->path(), std::ios::app) << "torn bytes";
  receiver_.emplace(inbox_);
  EXPECT_EQ(apply_record({.id = {1}, .size = 5}), (RecordResult{RecordStatus::kPartial, 2}));
  apply_record(make_data_record(1, "a", {"he\0\0\0", 5}, 2));
  EXPECT_EQ(read_tree(files_), (FileContents{{"a", {"he\0\0\0", 5}}}));
}

TEST_F(ReceiverTest, AppliesConsecutiveRecordsOfAFileTogether) {
  const FileRecord records[] = {make_data_record(1, "a", "hello", 0, 2), make_data_record(1, "a", "hello", 2, 1),
                                make_data_record(1, "a", "hello", 3)};
  EXPECT_EQ(receiver_->apply_records("drone", records).back().status, RecordStatus::kComplete);
  EXPECT_EQ(read_tree(files_), (FileContents{{"a", "hello"}}));
}

// File 1 is published, file 2 is unfinished, and file 3 is verified but not yet renamed.
TEST_F(ReceiverTest, MigratesAnInboxOfFormatVersion1AlsoAfterAFailedSync) {
  for (int failed_index = 0; failed_index < 8; ++failed_index) {
    receiver_.emplace(inbox_);
    fs::remove_all(inbox_);
    write_test_file(partials_ / format_hexadecimal(FileId{2}), "he");
    write_test_file(partials_ / format_hexadecimal(FileId{3}), "hello");
    Database(inbox_ / ".kestrel/.ledger.db", nullptr)
        .execute_script(
            fmt::format("PRAGMA journal_mode = WAL; PRAGMA user_version = 1;"
                        "CREATE TABLE files (peer TEXT, id BLOB, sequence INTEGER, hash BLOB, PRIMARY KEY (peer, id)) "
                        "WITHOUT ROWID;"
                        "CREATE INDEX files_by_age ON files (peer, sequence);"
                        "INSERT INTO files VALUES ('drone', x'{0}', 1, x'{2}'), ('drone', x'{1}', 2, x'{2}')",
                        format_hexadecimal(FileId{1}), format_hexadecimal(FileId{3}),
                        format_hexadecimal(compute_hash(to_bytes("hello")))));
    handle_sync = [&, index = 0](int) mutable { return index++ == failed_index ? EIO : 0; };
    apply_record({.id = {1}, .size = 5});
    handle_sync = {};
    EXPECT_EQ(apply_record({.id = {1}, .size = 5}).status, RecordStatus::kDuplicate);
    EXPECT_EQ(apply_record(make_data_record(2, "b", "hello", 2)).status, RecordStatus::kComplete);
    EXPECT_EQ(apply_record(make_data_record(3, "c", "hello", 5)).status, RecordStatus::kComplete);
    EXPECT_EQ(read_tree(files_), (FileContents{{"b", "hello"}, {"c", "hello"}}));
  }
}

TEST_F(ReceiverTest, PeerThatJoinsCausesNoReadOfAnUnfinishedFile) {
  receiver_->set_peers({{PeerId{1}, "drone", {1}}});
  apply_record(make_data_record(1, "a", "hello", 0, 2));
  receiver_->set_peers({{PeerId{1}, "drone", {1}}, {PeerId{2}, "engine", {2}}});
  should_fail_read = [&](const std::string& path) { return path.starts_with(partials_.native()); };
  const RecordResult result = apply_record(make_data_record(1, "a", "hello", 2, 2));
  should_fail_read = {};
  EXPECT_EQ(result, (RecordResult{RecordStatus::kPartial, 4}));
}

TEST_F(ReceiverTest, OnlyALedgerThatIsRestoredInPlaceGetsAnotherId) {
  const fs::path ledger_path = inbox_ / ".kestrel/.ledger.db";
  const auto restart_receiver = [&](const std::optional<std::string>& image = {}) {
    receiver_.reset();
    if (image) {
      write_test_file(ledger_path, *image);
      fs::remove(ledger_path.native() + "-wal");
    }
    receiver_.emplace(inbox_, std::stop_token(), FileReceiver::SpaceRequester(), directory_.get_path("counter"));
    apply_record({.id = {9}, .size = 5});
    return receiver_->get_inbox_id();
  };
  std::set<InboxId> ids = {restart_receiver(), restart_receiver()};
  receiver_.reset();
  const std::string image = read_test_file(ledger_path);
  for (std::size_t count = 1; count <= 2; ++count) {
    restart_receiver();
    ASSERT_EQ(apply_record(make_data_record(1, "a", "hello")).status, RecordStatus::kComplete);
    ids.insert(restart_receiver());
    EXPECT_EQ(ids.size(), count);
    ids.insert(restart_receiver(image));
    EXPECT_EQ(ids.size(), count + 1);
  }
}

TEST_F(ReceiverTest, DoesNotRepeatAFileThatWasConsumed) {
  apply_record(make_data_record(1, "a", "hello"));
  fs::remove(files_ / "a");
  receiver_.emplace(inbox_);
  EXPECT_EQ(apply_record(make_data_record(1, "a", "hello")).status, RecordStatus::kDuplicate);
  EXPECT_EQ(read_tree(files_), FileContents{});
  EXPECT_EQ(apply_record(make_data_record(1, "a", "hello"), "engine").status, RecordStatus::kComplete);
}

TEST_F(ReceiverTest, DiscardsAFileWithAWrongHash) {
  apply_record(make_data_record(1, "a", "jello", 0, 2));
  EXPECT_EQ(apply_record(make_data_record(1, "a", "hello", 1)).status, RecordStatus::kHashMismatch);
  EXPECT_EQ(read_tree(files_), FileContents{});
  EXPECT_EQ(read_tree(partials_), FileContents{});
}

TEST_F(ReceiverTest, KeepsAVerifiedFileFromASecondRecord) {
  const FileRecord records[] = {make_data_record(1, "a", "hello"), make_data_record(1, "a", "jello", 0, 2)};
  receiver_->apply_records("drone", records);
  EXPECT_EQ(read_tree(files_), (FileContents{{"a", "hello"}}));
}

TEST_F(ReceiverTest, PublishesNoPartialFileOfACommandAfterTheOutboxReleasesTheSameFile) {
  apply_record(make_data_record(2, "a", "hello", 0, 2));
  FileRecord moved = make_data_record(1, "a", "hello");
  moved.is_moved = true;
  apply_record(moved);
  apply_record({.type = RecordType::kRelease, .id = {1}, .version_id = {2}});
  EXPECT_EQ(apply_record(make_data_record(2, "a", "hello", 2, 1)).status, RecordStatus::kDuplicate);
  EXPECT_EQ(read_tree(files_), (FileContents{{"a", "hello"}}));
  EXPECT_EQ(read_tree(partials_), FileContents{});
}

TEST_F(ReceiverTest, VerifiesAPartialFileThatHasALedgerEntry) {
  for (std::uint8_t id = 0; const std::string content : {"", "he", "hellO", "hello!", "hello"}) {
    const FileRecord whole = make_data_record(++id, "a", "hello");
    apply_record(whole);
    fs::remove(files_ / "a");
    write_test_file(partials_ / format_hexadecimal(whole.id), content);
    const RecordResult result = apply_record(make_data_record(id, "a", "hello", 5));
    EXPECT_EQ(result.status == RecordStatus::kComplete, content == "hello") << content;
    if (result.status != RecordStatus::kComplete) {
      EXPECT_EQ(read_tree(files_), FileContents{}) << content;
      EXPECT_EQ(apply_record(whole).status, RecordStatus::kComplete) << content;
    }
    EXPECT_EQ(read_tree(files_), (FileContents{{"a", "hello"}})) << content;
    fs::remove_all(files_);
  }
}

TEST_F(ReceiverTest, PublishesNoFileThatIsTruncatedAfterItsVerification) {
  apply_record(make_data_record(1, "a", "hello", 0, 2));
  handle_sync = [&](int) {
    for (const fs::directory_entry& entry : fs::directory_iterator(partials_)) fs::resize_file(entry, 2);
    return 0;
  };
  EXPECT_EQ(apply_record(make_data_record(1, "a", "hello", 2)).status, RecordStatus::kDeferred);
  EXPECT_EQ(read_tree(files_), FileContents{});
  handle_sync = {};
  EXPECT_EQ(apply_record({.id = {1}, .version_id = {1}, .size = 5}), (RecordResult{RecordStatus::kPartial, 2}));
}

TEST_F(ReceiverTest, NeverOverwrites) {
  write_test_file(files_ / "a.log", "local");
  EXPECT_EQ(apply_record(make_data_record(1, "a.log", "hello")).text, "a.2cf24dba.log");
  EXPECT_EQ(apply_record(make_data_record(2, "a.log", "hello")).text, "a.2cf24dba.log");
  EXPECT_EQ(read_tree(files_), (FileContents{{"a.log", "local"}, {"a.2cf24dba.log", "hello"}}));

  const std::string long_name(kMaxNameComponentBytes, 'n');
  write_test_file(files_ / long_name, "local");
  EXPECT_EQ(read_test_file(files_ / apply_record(make_data_record(4, long_name, "hello")).text), "hello");
}

TEST_F(ReceiverTest, AddsNoCopyOnlyForTheSameContentAndTime) {
  FileRecord record = make_data_record(1, "a.log", "hello");
  apply_record(record);
  record.id = {2};
  EXPECT_EQ(apply_record(record).text, "");
  record.id = {3};
  record.modification_time_ns = 5'000'000'000;
  EXPECT_EQ(apply_record(record).text, "a.2cf24dba.log");
}

TEST_F(ReceiverTest, AddsAFileForEachMovedFile) {
  FileRecord record = make_data_record(0, "a.log", "hello");
  record.is_moved = true;
  for (std::uint8_t id = 1; id <= 20; ++id) {
    record.id = {id};
    EXPECT_EQ(apply_record(record).status, RecordStatus::kComplete);
    EXPECT_EQ(apply_record(record).status, RecordStatus::kDuplicate);
  }
  const FileContents files = read_tree(files_);
  EXPECT_EQ(files.size(), 20U);
  for (const auto& [name, content] : files) EXPECT_TRUE(name.ends_with(".log") && content == "hello") << name;
}

TEST_F(ReceiverTest, AcceptsASparseFileLargerThanTheFreeSpace) {
  FileRecord query{.id = {1}, .size = std::uint64_t{1} << 60};
  EXPECT_EQ(apply_record(query).status, RecordStatus::kDeferred);
  query.hole_size = query.size - 4096;
  EXPECT_EQ(apply_record(query).status, RecordStatus::kPartial);
}

TEST_F(ReceiverTest, RefusesNamesOutsideThePeersDirectory) {
  const std::vector<std::string> names = {"",          ".",
                                          "..",        "../a",
                                          "a/../../b", directory_.get_path() / "a",
                                          "a//b",      "a/",
                                          {"a\0b", 3}, std::string(256, 'a')};
  for (const std::string& name : names) {
    EXPECT_EQ(apply_record(make_data_record(1, name, "x")).status, RecordStatus::kRefused) << name;
    EXPECT_EQ(apply_record({.type = RecordType::kDirectory, .name = name}).status, RecordStatus::kRefused) << name;
  }
  for (const char* peer : {"..", ".kestrel", "a/b"}) {
    EXPECT_EQ(apply_record(make_data_record(1, "a", "x"), peer).status, RecordStatus::kRefused) << peer;
  }
  fs::remove_all(inbox_ / ".kestrel");
  EXPECT_EQ(read_tree(directory_.get_path()), FileContents{});
}

TEST_F(ReceiverTest, FollowsNoSymbolicLink) {
  const fs::path outside = directory_.get_path() / "outside";
  write_test_file(outside / "target", "hello");
  fs::create_directories(files_);
  fs::create_symlink(outside, files_ / "directory");
  fs::create_symlink(outside, inbox_ / "engine");
  fs::create_symlink(outside / "target", files_ / "file");
  EXPECT_EQ(apply_record(make_data_record(1, "directory/a", "x")).status, RecordStatus::kRefused);
  EXPECT_EQ(apply_record(make_data_record(2, "a", "x"), "engine").status, RecordStatus::kRefused);
  EXPECT_EQ(apply_record(make_data_record(3, "file", "hello")).text, "file.2cf24dba");
  EXPECT_EQ(read_tree(outside), (FileContents{{"target", "hello"}}));

  fs::remove(files_ / "directory");
  EXPECT_EQ(apply_record(make_data_record(1, "directory/a", "x")).status, RecordStatus::kComplete);
}

TEST_F(ReceiverTest, LimitsThePartialFilesOfEachPeer) {
  apply_record(make_data_record(1, "a", "hello", 0, 2), "engine");
  std::vector records(FileReceiver::kMaxPartialsPerPeer + 10, make_data_record(0, "a", "hello", 0, 2));
  for (std::size_t index = 0; index < records.size(); ++index) ByteWriter(records[index].id).write_integer(index, 2);
  receiver_->apply_records("drone", records);
  EXPECT_EQ(read_tree(partials_).size(), FileReceiver::kMaxPartialsPerPeer);
  EXPECT_EQ(apply_record({.id = {1}, .size = 5}, "engine").offset, 2U);
}

TEST_F(ReceiverTest, DefersAFileThatDoesNotFit) {
  FileRecord record = make_data_record(1, "a", "hello");
  record.size = INT64_MAX;
  EXPECT_EQ(apply_record(record).status, RecordStatus::kDeferred);
  EXPECT_EQ(read_tree(partials_), FileContents{});
}

TEST_F(ReceiverTest, RecreatesADeletedInbox) {
  apply_record(make_data_record(1, "a", "hello", 0, 2));
  fs::remove_all(inbox_);
  EXPECT_EQ(apply_record(make_data_record(1, "a", "hello", 2)), (RecordResult{RecordStatus::kPartial, 0}));
  EXPECT_EQ(apply_record(make_data_record(1, "a", "hello")).status, RecordStatus::kComplete);
}

TEST_F(ReceiverTest, DiscardsBytesWhoseSyncFailed) {
  apply_record(make_data_record(1, "a", "hello", 0, 2));
  handle_sync = [](int) { return EIO; };
  EXPECT_EQ(apply_record(make_data_record(1, "a", "hello", 2)).status, RecordStatus::kDeferred);
  handle_sync = {};
  EXPECT_EQ(apply_record({.id = {1}, .size = 5}), (RecordResult{RecordStatus::kPartial, 0}));
}

TEST_F(ReceiverTest, SharesSyncsBetweenSmallFiles) {
  apply_record(make_data_record(0, "first", "x"));
  std::vector<std::string> names(200);
  std::vector<FileRecord> records;
  for (std::uint8_t id = 1; std::string & name : names) {
    name = std::to_string(id);
    records.push_back(make_data_record(id++, name, "x"));
  }
  int sync_count = 0;
  handle_sync = [&](int) { return ++sync_count, 0; };
  receiver_->apply_records("drone", records);
  EXPECT_EQ(read_tree(files_).size(), 201U);
  EXPECT_EQ(sync_count, 4);  // The contents, the ledger, and two directories.
}

TEST(SpaceBudgetTest, KeepsAReserveAndAsMuchForOtherPeers) {
  const struct statvfs status{.f_frsize = 1000, .f_blocks = 100, .f_bavail = 20, .f_files = 100, .f_favail = 16};
  PeerUsage usage({});
  SpaceBudget budget(status, usage, {});
  EXPECT_THROW(budget.check_space(9001, 1), FileError);
  EXPECT_THROW(budget.check_space(0, 7), FileError);
  budget.consume_space(9000, 1);
  EXPECT_THROW(budget.check_space(1, 0), FileError);
}

TEST(SpaceBudgetTest, LeavesTheLastSpaceToPeersThatUseLittle) {
  const TemporaryDirectory inbox;
  write_test_file(inbox.get_path() / "drone/logs/large", std::string(5000, 'x'));
  const struct statvfs status{.f_frsize = 1000, .f_blocks = 100, .f_bavail = 10};
  PeerUsage usage({inbox.get_path() / "drone"});
  EXPECT_THROW(SpaceBudget(status, usage, {}).check_space(1, 0), FileError);
  PeerUsage other_usage({inbox.get_path() / "engine"});
  const SpaceBudget other_budget(status, other_usage, {});
  EXPECT_NO_THROW(other_budget.check_space(2500, 0));
  EXPECT_THROW(other_budget.check_space(2501, 0), FileError);
}

TEST(PeerUsageTest, CountsAgainAfterATimeProportionalToTheFiles) {
  const TemporaryDirectory inbox;
  for (int index = 0; index < 100; ++index) write_test_file(inbox.get_path() / std::to_string(index), "");
  const DiskUsage limit{UINT64_MAX, UINT64_MAX};
  PeerUsage usage({inbox.get_path()});
  EXPECT_EQ(usage.estimate_usage(limit, TimePoint{}).inode_count, 100U);
  fs::remove_all(inbox.get_path());
  usage.add_usage({0, 1});
  EXPECT_EQ(usage.estimate_usage(limit, TimePoint{99ms}).inode_count, 101U);
  EXPECT_EQ(usage.estimate_usage(limit, TimePoint{100ms}).inode_count, 0U);
}

TEST(LedgerTest, KeepsTheNewestEntriesOfEachPeer) {
  const TemporaryDirectory directory;
  FileLedger ledger(directory.get_path() / "ledger", {}, 2);
  ledger.record_progress("engine", std::vector<LedgerEntry>{{{1}, {9}}});
  for (std::uint8_t id = 1; id <= 3; ++id) ledger.record_progress("drone", std::vector<LedgerEntry>{{{id}, {id}}});
  EXPECT_FALSE(ledger.find_entry("drone", {1}));
  EXPECT_EQ(ledger.find_entry("drone", {2}).value().hash, FileHash{2});
  EXPECT_EQ(ledger.find_entry("engine", {1}).value().hash, FileHash{9});
}

TEST(LedgerTest, RewritesACommitWhoseSyncFailed) {
  const TemporaryDirectory directory;
  std::optional<FileLedger> ledger(std::in_place, directory.get_path() / "ledger", nullptr);
  ledger->record_progress("drone", std::vector<LedgerEntry>{{{1}, {1}}});
  handle_sync = [](int) { return EIO; };
  EXPECT_THROW(ledger->record_progress("drone", std::vector<LedgerEntry>{{{2}, {2}}}), StoreError);
  handle_sync = {};
  ledger.emplace(directory.get_path() / "ledger", nullptr);
  EXPECT_EQ(fs::file_size(directory.get_path() / "ledger-wal"), 0U);
  EXPECT_EQ(ledger->find_entry("drone", {1}).value().hash, FileHash{1});
}

// This is the only test program that observes syncs.
TEST(DiskVolumeTest, SyncsTheAncestorsOfANewStore) {
  const TemporaryDirectory directory;
  fs::create_directory(directory.get_path() / "state");
  std::set<fs::path> synced_paths;
  handle_sync = [&](int descriptor) {
    synced_paths.insert(fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor)));
    return 0;
  };
  EXPECT_NO_THROW(DiskVolume(directory.get_path() / "state/bulk").prepare_directory());
  handle_sync = {};
  EXPECT_TRUE(synced_paths.contains(fs::canonical(directory.get_path() / "state")));
  EXPECT_TRUE(synced_paths.contains(fs::canonical(directory.get_path())));
}

}  // namespace
}  // namespace kestrel
