// The receiver while users, other files and the clock interfere with its unfinished files.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>

#include "disk_space_interceptor.hpp"
#include "files/receiver.hpp"
#include "sync_interceptor.hpp"
#include "test_files.hpp"

namespace {
// If set, runs after each fstatat that finds its file, and may change the result.
std::function<void(std::string_view name, struct stat& status)> handle_status;
}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fstatat(int directory, const char* name, struct stat* status, int flags) noexcept {
  const int result = static_cast<int>(syscall(SYS_newfstatat, directory, name, status, flags));
  if (result == 0 && handle_status) handle_status(name, *status);
  return result;
}

namespace kestrel {
namespace {

class PartialFileTest : public testing::Test {
 protected:
  ~PartialFileTest() override {
    handle_status = {};
    handle_sync = {};
  }

  RecordResult apply_record(const FileRecord& record, Duration delay = 1s) {
    return receiver_->apply_records("drone", {&record, 1}, now_ += delay).at(0);
  }

  TemporaryDirectory directory_;
  fs::path inbox_ = directory_.get_path() / "inbox";
  fs::path files_ = inbox_ / "drone";
  fs::path partial_path_ = inbox_ / ".kestrel/drone" / format_hexadecimal(FileId{1});
  std::optional<FileReceiver> receiver_{inbox_};
  TimePoint now_;
};

TEST_F(PartialFileTest, PublishesNoFileThatWasDeletedOrTruncatedDuringARequest) {
  for (const bool is_deleted : {true, false}) {
    apply_record(make_data_record(1, "a", "hello", 0, 2));
    handle_status = [&](std::string_view name, struct stat&) {
      if (name != partial_path_.filename()) return;
      std::ignore = is_deleted ? unlink(partial_path_.c_str()) : truncate(partial_path_.c_str(), 0);
    };
    EXPECT_NE(apply_record(make_data_record(1, "a", "hello", 2)).status, RecordStatus::kComplete);
    handle_status = {};
    EXPECT_EQ(read_tree(files_), FileContents{});
  }
  EXPECT_EQ(apply_record(make_data_record(1, "a", "hello")).status, RecordStatus::kComplete);
}

TEST_F(PartialFileTest, VerifiesAFileThatWasReplacedBetweenRequests) {
  apply_record(make_data_record(1, "a", "hello", 0, 2));
  write_test_file(directory_.get_path() / "other", "je");
  fs::rename(directory_.get_path() / "other", partial_path_);
  EXPECT_EQ(apply_record(make_data_record(1, "a", "hello", 2)).status, RecordStatus::kHashMismatch);
}

TEST_F(PartialFileTest, ReplacesADeletedLedger) {
  apply_record(make_data_record(1, "a", "hello"));
  for (const char* name : {".ledger.db", ".ledger.db-wal"}) fs::remove(inbox_ / ".kestrel" / name);
  apply_record(make_data_record(2, "b", "hello"));
  receiver_.emplace(inbox_);
  EXPECT_EQ(apply_record({.id = {2}, .size = 5}).status, RecordStatus::kDuplicate);
}

TEST_F(PartialFileTest, ContinuesInTheNewInboxAfterARotation) {
  apply_record(make_data_record(1, "a", "hello", 0, 2));
  fs::rename(inbox_, directory_.get_path() / "archive");
  fs::create_directory(inbox_);
  fs::rename(directory_.get_path() / "archive/.kestrel", inbox_ / ".kestrel");
  apply_record(make_data_record(1, "a", "hello", 2));
  EXPECT_EQ(read_tree(files_), (FileContents{{"a", "hello"}}));
}

TEST_F(PartialFileTest, RemembersTheNameOfAFileAlsoAfterAFailedSync) {
  write_test_file(files_ / "a", "taken");
  for (std::uint8_t id = 1; id <= 10; ++id) {
    const std::string content = std::to_string(id);
    apply_record({.id = {id}, .size = content.size()});
    handle_sync = [id, index = 0](int) mutable { return ++index == id ? EIO : 0; };
    apply_record(make_data_record(id, "a", content));
    handle_sync = {};
    receiver_.emplace(inbox_);
    apply_record(make_data_record(id, "a", content));
    const RecordResult result = apply_record({.id = {id}, .size = content.size()});
    EXPECT_EQ(result.status, RecordStatus::kDuplicate);
    EXPECT_EQ(read_test_file(files_ / (result.text.empty() ? "a" : result.text)), content);
  }
}

TEST_F(PartialFileTest, KeepsAModificationTimeBefore1970) {
  FileRecord record = make_data_record(1, "a", "hello");
  record.modification_time_ns = -1'500'000'000;
  apply_record(record);
  EXPECT_EQ(get_file_version(read_file_status(open_path(files_ / "a", O_RDONLY))).modification_time_ns, -1'500'000'000);
}

TEST_F(PartialFileTest, RefusesAQueryForADirectoryThatIsASymbolicLink) {
  fs::create_directories(files_);
  fs::create_symlink("missing", files_ / "photos");
  EXPECT_EQ(apply_record({.id = {1}, .name = "photos/day", .size = 5}).status, RecordStatus::kRefused);
  EXPECT_EQ(apply_record({.id = {1}, .name = "..", .size = 5}).status, RecordStatus::kRefused);
  EXPECT_EQ(apply_record({.id = {1}, .name = "logs/day", .size = 5}).status, RecordStatus::kPartial);
  EXPECT_FALSE(fs::exists(files_ / "logs"));
}

TEST_F(PartialFileTest, KeepsAnUnfinishedFileAmongAnyNumberOfRefusedOnes) {
  fs::create_directories(files_);
  fs::create_symlink("missing", files_ / "photos");
  apply_record(make_data_record(1, "a", "hello", 0, 2));
  std::vector records(FileReceiver::kMaxPartialsPerPeer + 10, make_data_record(0, "photos/a", "x"));
  for (std::size_t index = 0; index < records.size(); ++index) {
    ByteWriter(records[index].id).write_integer(index + 1, 4);
  }
  receiver_->apply_records("drone", records, now_);
  EXPECT_EQ(apply_record({.id = {1}, .size = 5}).offset, 2U);
}

TEST_F(PartialFileTest, DeletesOnlyAnIdleFileThatIsOldByTheClock) {
  for (const int age_days : {-400, -31, 0, 29, 31}) {
    fs::remove_all(inbox_);
    apply_record(make_data_record(1, "old", "hello", 0, 2));
    handle_status = [&](std::string_view name, struct stat& status) {
      if (name == partial_path_.filename()) status.st_ctim.tv_sec -= age_days * 86400L;
    };
    apply_record(make_data_record(2, "new", "hello", 0, 2));
    EXPECT_TRUE(fs::exists(partial_path_)) << age_days;
    for (int count = 0; count < 60; ++count) EXPECT_EQ(apply_record({.id = {2}, .size = 5}).offset, 2U) << age_days;
    apply_record(make_data_record(3, "newer", "hello", 0, 2));
    EXPECT_EQ(fs::exists(partial_path_), age_days < 30) << age_days;
    handle_status = {};
  }
}

TEST_F(PartialFileTest, GivesNoSpaceOfAFileThatOnlyAnOutageHasPaused) {
  const SmallDisk disk(inbox_, 3'000'000);
  const std::string content = make_random_text(2'000'000);
  for (std::size_t offset = 0; offset < content.size(); offset += 200'000) {
    apply_record(make_data_record(1, "a", content, offset, 200'000));
    if (offset < 1'000'000) continue;
    EXPECT_EQ(apply_record({.id = {2}, .size = 2'000'000}, 1h).status, RecordStatus::kDeferred);
  }
  EXPECT_TRUE(fs::exists(files_ / "a"));
}

}  // namespace
}  // namespace kestrel
