#include "daemon/state_file.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <future>

#include "../support/temporary_directory.hpp"
#include "base/file_output.hpp"
#include "daemon/autopilot_port_file.hpp"

namespace kestrel {
namespace {

TEST(StateFileTest, DoesNotReplaceAFileThatItCannotRead) {
  TemporaryDirectory directory;
  const std::string path = directory.get_path("file");
  std::filesystem::create_symlink("file", path);  // Opening it fails with ELOOP, also for root.
  std::promise<Result<>> write;
  StateFile file(path, 0us, [&, is_first = true](std::uint64_t number, const Result<>& result) mutable {
    if (number > 0 && std::exchange(is_first, false)) write.set_value(result);
  });
  file.start([](const StoredContent& content) { EXPECT_EQ(content.state, StoredContent::State::kUnreadable); });
  file.set_content("new");
  EXPECT_THAT(write.get_future().get().error().message, testing::HasSubstr("cannot read"));
  file.stop();
  EXPECT_TRUE(std::filesystem::is_symlink(path));
}

TEST(StateFileTest, LoadsAFileThatAppearsLaterBeforeItWritesAgain) {
  TemporaryDirectory directory;
  std::promise<void> first_load;
  std::promise<std::string> stored_text;
  StateFile file(directory.get_path("file"), "", 0us);
  file.start([&](const StoredContent& content) {
    if (content.state == StoredContent::State::kAbsent) return first_load.set_value();
    stored_text.set_value(content.text);
  });
  first_load.get_future().wait();
  std::filesystem::rename(directory.write_file("disk", "stored"), directory.get_path("file"));
  file.set_content("new");
  file.set_content(stored_text.get_future().get() + " and new");
  file.stop();
  EXPECT_EQ(directory.read_file("file"), "stored and new");
}

TEST(StateFileTest, LeavesAFileThatHasTheContent) {
  TemporaryDirectory directory;
  const std::string path = directory.write_file("file", "stored");
  std::filesystem::create_hard_link(path, directory.get_path("link"));
  StateFile file(path, "", 0us);
  file.start([](const StoredContent&) {});
  file.set_content("stored");
  file.stop();
  EXPECT_EQ(std::filesystem::hard_link_count(path), 2);
}

TEST(StateFileTest, AWriteGoesToTheDirectoryThatWasChecked) {
  TemporaryDirectory directory;
  std::filesystem::create_directory(directory.get_path("state"));
  const FileDescriptor descriptor(open(directory.get_path("state").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  std::filesystem::rename(directory.get_path("state"), directory.get_path("mount-point"));
  const std::string path = directory.write_file("state/file", "stored");
  ASSERT_TRUE(write_file_at(descriptor.get_number(), path, "new", kPrivateFileMode, ExistingFile::kReplace));
  EXPECT_EQ(directory.read_file("state/file"), "stored");
  EXPECT_EQ(directory.read_file("mount-point/file"), "new");
}

TEST(AutopilotPortFileTest, PortsSurviveARestart) {
  TemporaryDirectory directory;
  {
    AutopilotPortFile file(directory.get_path());
    file.start([](const std::vector<std::uint16_t>&) { ADD_FAILURE() << "no file exists"; });
    file.update_ports(std::array<std::uint16_t, 2>{5608, 41234});
  }
  std::promise<std::vector<std::uint16_t>> ports;
  AutopilotPortFile file(directory.get_path());
  file.start([&](const std::vector<std::uint16_t>& stored) { ports.set_value(stored); });
  EXPECT_THAT(ports.get_future().get(), testing::ElementsAre(5608, 41234));
}

}  // namespace
}  // namespace kestrel
