// Files whose directory's name has passed to another key.
#include "files/redirect.hpp"

#include <gmock/gmock.h>
#include <sys/xattr.h>

#include "files/publication.hpp"
#include "outbox_fixture.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class FileRedirectTest : public testing::Test, public OutboxFixture {
 protected:
  void SetUp() override {
    if (setxattr(directory.get_path().c_str(), "user.test", "", 0, 0) < 0) GTEST_SKIP() << "no extended attributes";
    send_file("kept", "sent");
    write_test_file(source / "maps/waiting", "unsent");
  }

  // Another node with an empty inbox takes the name.
  void replace_peer(std::vector<Key> replaced_keys) {
    wipe_receiver();
    set_peers({{PeerId{2}, "post", {2}, false, true, std::move(replaced_keys)}, {PeerId{3}, "other", {3}}});
    restart_sender();
    run_for(10s);
  }

  std::uint64_t redirect(const std::string& source_name, const std::string& target_name) {
    outbox.reset();
    const std::uint64_t count = redirect_files(context, *kept_files, source_name, target_name);
    restart_sender();
    return count;
  }

  [[nodiscard]] bool is_marked(const std::string& name) const {
    return getxattr((received / name).c_str(), kPossibleRepeatAttribute, nullptr, 0) > 0;
  }

  const FileContents all_files_ = {{"kept", "sent"}, {"maps/waiting", "unsent"}};
};

TEST_F(FileRedirectTest, SpareGetsTheFilesOfTheKeyThatItLists) {
  replace_peer({Key{1}});
  EXPECT_EQ(consume_files(), all_files_);
}

TEST_F(FileRedirectTest, FilesOfAnotherKeyWaitUntilTheyAreRedirected) {
  replace_peer({});
  EXPECT_THAT(consume_files(), IsEmpty());
  EXPECT_THAT(outbox->get_status().problems.at(0).reason, HasSubstr("kestrel bulk redirect post~1"));

  EXPECT_EQ(redirect("post~1", "post"), 2);
  run_for(10s);
  EXPECT_TRUE(is_marked("kept"));
  EXPECT_FALSE(is_marked("maps/waiting"));
  EXPECT_EQ(consume_files(), all_files_);
}

TEST_F(FileRedirectTest, RedirectToAnotherPeerOverwritesNothingAndLeavesHiddenFiles) {
  replace_peer({});
  const fs::path target = source.parent_path() / "other";
  write_test_file(target / "maps/waiting", "own");
  write_test_file(source / ".unfinished", "hidden");
  EXPECT_EQ(redirect("post~1", "other"), 2);
  std::vector<std::string> contents;
  for (const auto& [name, content] : read_tree(target)) {
    if (!name.starts_with('.')) contents.push_back(content);
  }
  EXPECT_THAT(contents, testing::UnorderedElementsAre("sent", "unsent", "own"));
  EXPECT_EQ(read_tree(source), (FileContents{{".unfinished", "hidden"}}));
}

TEST_F(FileRedirectTest, FilesOfAPresentPeerAndOtherPathsStay) {
  set_peers({{PeerId{1}, "post", {1}}, {PeerId{3}, "other", {3}}});
  for (const char* name : {"post~1", "post/maps", "..", ".kestrel-kept", "/post"}) {
    EXPECT_EQ(redirect(name, "other"), 0) << name;
  }
}

TEST_F(FileRedirectTest, FileThatTheDirectorysWritersCannotReadStays) {
  replace_peer({});
  fs::permissions(source / "maps", fs::perms::all);
  fs::permissions(source / "maps/waiting", fs::perms::owner_read);
  EXPECT_THROW(redirect("post~1", "other"), FileError);
  EXPECT_TRUE(fs::exists(source / "maps/waiting"));
}

}  // namespace
}  // namespace kestrel
