// What `kestrel send` reports while its sources change.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include "command_fixture.hpp"
#include "outbox_fixture.hpp"

namespace kestrel {
namespace {

class SourceChangeTest : public testing::Test {
 protected:
  // Returns false if the command has ended.
  bool run_steps(FakeCommand& command, int count) {
    for (; count > 0 && !command.sender.is_idle(); --count) command.run_step(receiver_, now_ += 100ms);
    return !command.sender.is_idle();
  }

  TemporaryDirectory directory_;
  fs::path path_ = directory_.get_path() / "source";
  fs::path received_ = directory_.get_path() / "inbox/drone";
  FileReceiver receiver_{directory_.get_path() / "inbox"};
  TimePoint now_;
};

TEST_F(SourceChangeTest, ReportsAChangeAtAnyTimeBeforeTheConfirmation) {
  for (const bool keeps_version : {false, true}) {
    for (int step_count = 1;; ++step_count) {
      const std::string content = make_random_text(300'000, step_count);
      fs::remove_all(directory_.get_path() / "inbox");
      write_test_file(path_, content);
      FakeCommand command(path_);
      if (!run_steps(command, step_count)) break;
      if (keeps_version) {
        replace_keeping_time(path_, make_random_text(content.size(), 1000));
      } else {
        std::ofstream(path_, std::ios::app) << "more";
      }
      ASSERT_FALSE(run_steps(command, 1000));
      const FileContents files = read_tree(received_);
      if (command.outcomes.at(0).is_delivered()) {
        EXPECT_TRUE(files == (FileContents{{"source", read_test_file(path_)}})) << step_count;
      } else {
        EXPECT_EQ(command.outcomes.at(0).state, FileState::kChanged);
        EXPECT_TRUE(files.empty() || files.at("source") == content) << step_count;
      }
    }
  }
}

TEST_F(SourceChangeTest, PublishesNoMixtureOfAMappedFile) {
  constexpr std::size_t kSize = 2'000'000;
  write_test_file(path_, make_random_text(kSize));
  auto* bytes = static_cast<char*>(
      mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, open_path(path_, O_RDWR).get_number(), 0));
  ASSERT_NE(bytes, MAP_FAILED);
  bytes[0] = bytes[kSize - 1] = '1';
  FakeCommand command(path_);
  ASSERT_TRUE(run_steps(command, 3));
  bytes[0] = bytes[kSize - 1] = '2';
  EXPECT_FALSE(run_steps(command, 1000));
  munmap(bytes, kSize);
  EXPECT_EQ(command.outcomes.at(0).state, FileState::kChanged);
  EXPECT_TRUE(read_tree(received_).empty());
}

TEST_F(SourceChangeTest, IgnoresANewLink) {
  write_test_file(path_, make_random_text(2'000'000));
  FakeCommand command(path_);
  ASSERT_TRUE(run_steps(command, 3));
  wait_for_new_change_time(path_);
  fs::create_hard_link(path_, directory_.get_path() / "link");
  EXPECT_FALSE(run_steps(command, 1000));
  EXPECT_EQ(command.outcomes.at(0).state, FileState::kDelivered);
  // The first rerun cannot tell the new change time from that of a restored version, but it adds no second copy.
  for (const FileState expected_state : {FileState::kDelivered, FileState::kAlreadyDelivered}) {
    FakeCommand rerun(path_);
    EXPECT_FALSE(run_steps(rerun, 1000));
    EXPECT_EQ(rerun.outcomes.at(0).state, expected_state);
    EXPECT_TRUE(read_tree(received_) == (FileContents{{"source", read_test_file(path_)}}));
  }
}

TEST_F(SourceChangeTest, SendsARestoredVersionAgain) {
  const auto send_file = [&] {
    FakeCommand command(path_);
    EXPECT_FALSE(run_steps(command, 1000));
    std::string content = read_test_file(received_ / "source");
    fs::remove(received_ / "source");
    return content;
  };
  write_test_file(path_, "A");
  EXPECT_EQ(send_file(), "A");
  wait_for_new_change_time(path_);
  fs::rename(path_, directory_.get_path() / "backup");
  write_test_file(path_, "B");
  EXPECT_EQ(send_file(), "B");
  fs::rename(directory_.get_path() / "backup", path_);
  EXPECT_EQ(send_file(), "A");
}

TEST_F(SourceChangeTest, SendsNoSmallFileAgainInARerun) {
  for (int index = 0; index < 100; ++index) {
    write_test_file(path_ / std::to_string(index), make_random_text(40 * index, index));
  }
  FakeCommand command(path_);
  ASSERT_FALSE(run_steps(command, 1000));
  FakeCommand rerun(path_);
  ASSERT_FALSE(run_steps(rerun, 1000));
  EXPECT_LT(rerun.sender.get_progress().posted_bytes, 100 * 50U);
}

TEST(TreeWalkerTest, ReportsAMissingArgumentAndContinues) {
  const TemporaryDirectory directory;
  fs::create_symlink("missing", directory.get_path() / "link");
  write_test_file(directory.get_path() / "file", "x");
  const std::vector<std::string> paths = {directory.get_path() / "link", "", directory.get_path() / "file"};
  TreeWalker walker(paths);
  ASSERT_TRUE(walker.check_paths());
  EXPECT_NE(walker.read_entry().value().error, "");
  EXPECT_NE(walker.read_entry().value().error, "");
  EXPECT_EQ(walker.read_entry().value().error, "");
}

}  // namespace
}  // namespace kestrel
