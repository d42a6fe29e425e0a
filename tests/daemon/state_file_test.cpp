#include "daemon/state_file.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>

#include <future>
#include <semaphore>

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

TEST(StateFileTest, RemovesItsFileBelowALateMountAndNeverThatOfTheDisk) {
  // Only this thread and those that it starts get the new mounts.
  std::thread([] {
    if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0) {
      GTEST_SKIP() << "a mount namespace requires CAP_SYS_ADMIN";
    }
    TemporaryDirectory directory;
    const std::string mount_point = directory.get_path("state");
    for (const char* name : {"state", "disk"}) std::filesystem::create_directory(directory.get_path(name));
    std::counting_semaphore<> writes(0);
    StateFile file(directory.get_path("state/file"), 0us, [&](std::uint64_t number, const Result<>&) {
      if (number > 0) writes.release();
    });
    file.start([](const StoredContent&) {});
    const auto write_content = [&](const char* content) {
      file.set_content(content);
      writes.acquire();
    };
    write_content("before the mount");
    ASSERT_EQ(mount(directory.get_path("disk").c_str(), mount_point.c_str(), nullptr, MS_BIND, nullptr), 0);
    write_content("on the disk");
    write_content("again");
    ASSERT_EQ(umount2(mount_point.c_str(), MNT_DETACH), 0);
    EXPECT_NE(directory.read_file("state/file"), "before the mount");
    write_content("after the unmount");
    file.stop();
    EXPECT_EQ(directory.read_file("disk/file"), "again");
  }).join();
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
