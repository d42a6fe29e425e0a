#include "files/outbox_file.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "entry_interceptor.hpp"
#include "test_files.hpp"

namespace kestrel {
namespace {

struct stat make_status(mode_t mode, uid_t user, gid_t group) {
  struct stat status{};
  status.st_mode = mode;
  status.st_uid = user;
  status.st_gid = group;
  return status;
}

bool remove_sent_file(const FileDescriptor& directory, const std::string& name, const FileVersion& version) {
  const FileHash hash = compute_file_hash(open_entry(directory, name, O_RDONLY), version.size, {});
  const std::string staged_name = format_staged_name(directory, {}, hash, name);
  SentFile sent{name, version, hash};
  ReferenceTracker tracker;
  return stage_sent_file(directory, name, version, staged_name, tracker) &&
         finish_removal(directory, staged_name, sent, tracker);
}

TEST(OutboxFileTest, SendsOnlyWhatEveryWriterCanRead) {
  constexpr uid_t kLogger = 61001;
  constexpr uid_t kOther = 61002;
  EXPECT_TRUE(is_readable_by_writers(make_status(0644, kOther, 0), make_status(0777, kLogger, 5)));
  EXPECT_TRUE(is_readable_by_writers(make_status(0640, kOther, 5), make_status(0770, 0, 5)));
  EXPECT_TRUE(is_readable_by_writers(make_status(0600, kLogger, 5), make_status(0755, kLogger, 5)));
  EXPECT_TRUE(is_readable_by_writers(make_status(0600, kOther, 5), make_status(0755, 0, 0)));
  EXPECT_FALSE(is_readable_by_writers(make_status(0600, kOther, 5), make_status(0755, kLogger, 5)));
  EXPECT_FALSE(is_readable_by_writers(make_status(0640, kOther, 6), make_status(0770, 0, 5)));
  EXPECT_FALSE(is_readable_by_writers(make_status(0600, kOther, 5), make_status(0770, 0, 5)));
  EXPECT_FALSE(is_readable_by_writers(make_status(0640, kOther, 5), make_status(01777, 0, 5)));
}

TEST(OutboxFileTest, OpensOnlyRegularFiles) {
  const TemporaryDirectory outbox;
  write_test_file(outbox.get_path() / "file", "x");
  fs::create_symlink("file", outbox.get_path() / "link");
  ASSERT_EQ(mkfifo((outbox.get_path() / "fifo").c_str(), 0644), 0);
  const FileDescriptor directory = open_path(outbox.get_path(), O_RDONLY);
  EXPECT_TRUE(open_outbox_file(directory, "file").is_open());
  EXPECT_THROW(open_outbox_file(directory, "link"), FileError);
  EXPECT_THROW(open_outbox_file(directory, "fifo"), FileError);
}

TEST(OutboxFileTest, KeepsAFileThatHasAWriterOrHasChanged) {
  const TemporaryDirectory outbox;
  const FileDescriptor directory = open_path(outbox.get_path(), O_RDONLY);
  FileDescriptor writer = open_entry(directory, "file", O_WRONLY | O_CREAT);
  const FileVersion empty_version = get_file_version(read_file_status(writer));
  EXPECT_FALSE(get_settle_time(open_outbox_file(directory, "file")));
  EXPECT_FALSE(remove_sent_file(directory, "file", empty_version));
  write_range(writer, 0, to_bytes("x"));
  writer = {};
  EXPECT_TRUE(get_settle_time(open_outbox_file(directory, "file")));
  EXPECT_FALSE(remove_sent_file(directory, "file", empty_version));
  EXPECT_TRUE(remove_sent_file(directory, "file", get_file_version(*find_entry(directory, "file"))));
  EXPECT_FALSE(fs::exists(outbox.get_path() / "file"));
}

class SentFileTest : public testing::Test {
 protected:
  ~SentFileTest() override { handle_rename = {}; }

  static void run_before_next_rename(std::function<void()> action) {
    handle_rename = [action = std::move(action)](unsigned) mutable {
      if (action) std::exchange(action, nullptr)();
      return 0;
    };
  }

  void SetUp() override {
    write_test_file(outbox_.get_path() / "file", "sent");
    version_ = get_file_version(*find_entry(directory_, "file"));
  }

  TemporaryDirectory outbox_;
  FileDescriptor directory_ = open_path(outbox_.get_path(), O_RDONLY);
  FileVersion version_;
};

TEST_F(SentFileTest, IsNeitherSentNorDeletedIfItsWritersAreUnknown) {
  fs::permissions(outbox_.get_path(), fs::perms::all);
  fs::permissions(outbox_.get_path() / "file", fs::perms(0644));
  version_ = get_file_version(*find_entry(directory_, "file"));
  constexpr uid_t kOtherUser = 61001;
  if (seteuid(kOtherUser) < 0) GTEST_SKIP() << "needs root";
  const FileDescriptor file = open_outbox_file(directory_, "file");
  EXPECT_THROW(get_settle_time(file), FileError);
  EXPECT_THROW(remove_sent_file(directory_, "file", version_), FileError);
  ASSERT_EQ(seteuid(0), 0);
  EXPECT_EQ(read_tree(outbox_.get_path()), (FileContents{{"file", "sent"}}));
}

TEST_F(SentFileTest, IsDeletedOnADiskThatIsTooFullForTheRename) {
  handle_rename = [](unsigned) { return ENOSPC; };
  EXPECT_TRUE(remove_sent_file(directory_, "file", version_));
  EXPECT_EQ(read_tree(outbox_.get_path()), FileContents{});
}

TEST_F(SentFileTest, KeepsAReplacementThatArrivesDuringTheDeletion) {
  write_test_file(outbox_.get_path() / ".next", "next");
  run_before_next_rename([&] { fs::rename(outbox_.get_path() / ".next", outbox_.get_path() / "file"); });
  EXPECT_FALSE(remove_sent_file(directory_, "file", version_));
  EXPECT_EQ(read_tree(outbox_.get_path()), (FileContents{{"file", "next"}}));
}

TEST_F(SentFileTest, StaysForAWriterThatOpensItDuringTheDeletion) {
  std::future<void> writer;
  run_before_next_rename([&] {
    writer = std::async(std::launch::async, [&] {
      const FileDescriptor file(openat(directory_.get_number(), "file", O_WRONLY | O_CLOEXEC));
      write_range(file, 4, to_bytes(" and more"));
    });
    while (get_settle_time(open_entry(directory_, "file", O_RDONLY))) std::this_thread::yield();
  });
  EXPECT_FALSE(remove_sent_file(directory_, "file", version_));
  writer.get();
  EXPECT_EQ(read_tree(outbox_.get_path()), (FileContents{{"file", "sent and more"}}));
}

TEST_F(SentFileTest, RecoversAStagedEntryThatIsAnotherFile) {
  const std::string staged_name = std::string(kStagedFilePrefix) + "0123456789abcdef";
  fs::rename(outbox_.get_path() / "file", outbox_.get_path() / staged_name);
  SentFile sent;
  ReferenceTracker tracker;
  EXPECT_FALSE(finish_removal(directory_, staged_name, sent, tracker));
  const FileContents contents = read_tree(outbox_.get_path());
  ASSERT_EQ(contents.size(), 1U);
  EXPECT_TRUE(contents.begin()->first.starts_with("recovered-"));
  EXPECT_EQ(contents.begin()->second, "sent");
}

}  // namespace
}  // namespace kestrel
