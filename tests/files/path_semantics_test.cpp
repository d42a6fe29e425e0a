// The names of arguments that contain symbolic links, and the group of received files.
#include <gtest/gtest.h>

#include "command_fixture.hpp"
#include "outbox_fixture.hpp"

namespace kestrel {
namespace {

TEST(ArgumentNameTest, NamesTheDirectoryThatAParentComponentResolvesTo) {
  const TemporaryDirectory directory;
  const fs::path& root = directory.get_path();
  write_test_file(root / "flight/logs/a", "x");
  fs::create_directory(root / "home");
  fs::create_symlink("../flight/logs", root / "home/link");
  for (const auto& [argument, expected_name] : std::map<std::string, std::string>{{"link/..", "flight/logs/a"},
                                                                                  {"link/../", "flight/logs/a"},
                                                                                  {"link/.././/.", "flight/logs/a"},
                                                                                  {"link/../logs/..", "flight/logs/a"},
                                                                                  {"link/../logs", "logs/a"},
                                                                                  {"link", "link/a"},
                                                                                  {"link/./", "link/a"}}) {
    const std::vector<std::string> paths = {root / "home" / argument};
    EXPECT_EQ(TreeWalker(paths).read_entry().value().file.name, expected_name) << argument;
  }
  const std::vector<std::string> paths = {root / "home/link/..", root / "flight"};
  EXPECT_FALSE(TreeWalker(paths).check_paths());
}

class InboxGroupTest : public testing::Test, public OutboxFixture {};

TEST_F(InboxGroupTest, FilesAndDirectoriesInheritTheGroupOfASetgidInbox) {
  const gid_t group_id = geteuid() == 0 ? 12'345 : getegid();
  fs::create_directory(inbox);
  ASSERT_EQ(chown(inbox.c_str(), geteuid(), group_id), 0);
  ASSERT_EQ(chmod(inbox.c_str(), 02770), 0);
  write_test_file(source / "day/hour/log", "x");
  const mode_t previous_mask = umask(077);
  EXPECT_TRUE(drain_outbox());
  EXPECT_EQ(umask(previous_mask), 077U);
  for (const std::string name : {".", "day", "day/hour", "day/hour/log"}) {
    const struct stat status = read_file_status(open_path(received / name, O_RDONLY));
    EXPECT_EQ(status.st_gid, group_id) << name;
    EXPECT_EQ(status.st_mode & 07777, S_ISDIR(status.st_mode) ? 02770U : 0660U) << name;
  }
}

}  // namespace
}  // namespace kestrel
