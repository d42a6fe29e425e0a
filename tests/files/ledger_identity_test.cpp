// Which earlier arrival a ledger entry stands for: by the file's origin, and by the peer's key.
#include <gtest/gtest.h>
#include <sys/xattr.h>

#include "bulk/database.hpp"
#include "command_fixture.hpp"
#include "outbox_fixture.hpp"

namespace kestrel {
namespace {

class LedgerIdentityTest : public testing::Test, public OutboxFixture {
 protected:
  // Delivers the directory `flight` with a command, and removes it from the inbox.
  void send_directory() {
    write_test_file(flight_ / "log", "text");
    FakeCommand command(flight_);
    while (!command.sender.is_idle()) command.run_step(*receiver, now);
    ASSERT_EQ(consume_files(), expected_files_);
  }

  RecordResult apply_record(const std::string& peer, const FileRecord& record) {
    return receiver->apply_records(peer, {&record, 1}).at(0);
  }

  fs::path flight_ = directory.get_path() / "flight";
  FileContents expected_files_ = {{"flight/log", "text"}};
};

TEST_F(LedgerIdentityTest, OutboxSendsADirectoryThatACommandHasDelivered) {
  for (const bool restarts : {false, true}) {
    send_directory();
    fs::remove(source / "flight");
    fs::rename(flight_, source / "flight");
    if (restarts) restart_sender();
    ASSERT_TRUE(drain_outbox());
    EXPECT_EQ(consume_files(), expected_files_) << restarts;
  }
}

TEST_F(LedgerIdentityTest, EntryWithoutAnOriginStandsForNoFileThatWasAddedLater) {
  send_directory();
  restart_receiver();
  Database(inbox / ".kestrel/.ledger.db", nullptr).execute_script("UPDATE files SET is_copied = NULL");
  run_step();
  fs::rename(flight_, source / "flight");
  ASSERT_TRUE(drain_outbox());
  EXPECT_EQ(consume_files(), expected_files_);
}

TEST_F(LedgerIdentityTest, RestartDoesNotForgetThatTheDirectoryHasBeenEmpty) {
  if (setxattr(directory.get_path().c_str(), "user.test", "", 0, 0) < 0) GTEST_SKIP() << "no extended attributes";
  send_directory();
  restart_receiver();
  Database(inbox / ".kestrel/.ledger.db", nullptr).execute_script("UPDATE files SET is_copied = NULL");
  run_step();
  fs::rename(flight_, source / "flight");
  restart_sender();
  ASSERT_TRUE(drain_outbox());
  EXPECT_EQ(consume_files(), expected_files_);
}

TEST_F(LedgerIdentityTest, RecognizesTheFilesOfAnOldDirectoryThatAppearsLater) {
  send_directory();
  const fs::path old_directory = directory.get_path() / "old";
  fs::create_directory(old_directory);
  fs::rename(flight_, old_directory / "flight");
  restart_receiver();
  Database(inbox / ".kestrel/.ledger.db", nullptr).execute_script("UPDATE files SET is_copied = NULL");
  run_step();
  fs::rename(old_directory, source);
  ASSERT_TRUE(drain_outbox());
  EXPECT_EQ(consume_files(), FileContents{});
}

TEST_F(LedgerIdentityTest, RecognizesAReleasedFileOfAnOutboxAtAnyTime) {
  FileRecord record = make_data_record(1, "log", "hello");
  record.is_moved = true;
  apply_record("drone", record);
  apply_record("drone", {.type = RecordType::kRelease, .id = {1}, .version_id = {2}});
  EXPECT_EQ(apply_record("drone", {.id = {1}, .version_id = {2}, .size = 5}).status, RecordStatus::kUseVersionId);
}

TEST_F(LedgerIdentityTest, UnusedSpareTakesTheEntriesOfTheNameThatItGets) {
  receiver->set_peers({{PeerId{1}, "engine", {1}}, {PeerId{2}, "spare", {2}}});
  apply_record("engine", make_data_record(1, "log", "hello"));
  receiver->set_peers({{PeerId{2}, "engine", {2}}});
  EXPECT_EQ(apply_record("engine", {.id = {1}, .version_id = {1}, .size = 5}).status, RecordStatus::kDuplicate);
}

TEST_F(LedgerIdentityTest, EntriesAndUnfinishedFilesFollowTheKeyThroughRenames) {
  // The entries predate the record of the key, as after an upgrade.
  apply_record("old", make_data_record(1, "whole", "hello"));
  apply_record("old", make_data_record(2, "part", "hello", 0, 2));
  receiver->set_peers({{PeerId{1}, "old", {1}}});

  const auto expect_state = [&](const std::string& peer, RecordStatus status, std::uint64_t offset) {
    EXPECT_EQ(apply_record(peer, {.id = {1}, .version_id = {1}, .size = 5}).status, status) << peer;
    EXPECT_EQ(apply_record(peer, {.id = {2}, .version_id = {2}, .size = 5}).offset, offset) << peer;
  };
  for (const auto& [name, other_name] : {std::pair("new", "old"), {"old", "new"}, {"last", "old"}}) {
    restart_receiver();
    receiver->set_peers({{PeerId{1}, name, {1}}, {PeerId{2}, other_name, {2}}});
    expect_state(name, RecordStatus::kDuplicate, 2);
    expect_state(other_name, RecordStatus::kPartial, 0);
  }
  receiver->set_peers({{PeerId{1}, "last", {3}}});
  expect_state("last", RecordStatus::kDuplicate, 2);
  apply_record("last", make_data_record(2, "part", "hello", 2));
  EXPECT_EQ(read_tree(inbox / "last"), (FileContents{{"part", "hello"}}));
  EXPECT_TRUE(fs::is_empty(inbox / ".kestrel/old"));
}

}  // namespace
}  // namespace kestrel
