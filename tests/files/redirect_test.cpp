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

TEST_F(FileRedirectTest, UnconfirmedFileKeepsItsMarkWhileItWaits) {
  ASSERT_TRUE(run_until([&] { return fs::exists(received / "maps/waiting"); }));
  replace_peer({});
  redirect("post~1", "post");
  run_for(10s);
  EXPECT_TRUE(is_marked("maps/waiting"));
}

TEST_F(FileRedirectTest, FileThatIsStoredAfterTheChangeIsForTheNewHolder) {
  replace_peer({});
  write_test_file(source / "later", "new");
  run_for(10s);
  EXPECT_EQ(redirect("post~1", "other"), 2);
  run_for(10s);
  EXPECT_EQ(consume_files(), (FileContents{{"later", "new"}}));
}

TEST_F(FileRedirectTest, LaterFileIsSentOnceTheHeldOnesAreGone) {
  replace_peer({});
  write_test_file(source / "later", "new");
  fs::remove(source / "maps/waiting");
  run_for(10s);
  EXPECT_EQ(consume_files(), (FileContents{{"later", "new"}}));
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

TEST_F(FileRedirectTest, KeptFileFollowsARenameAndThenASpareThroughRestarts) {
  for (const BulkPeer& peer :
       {BulkPeer{PeerId{1}, "second", {1}}, {PeerId{2}, "second", {2}}, {PeerId{2}, "third", {2}}}) {
    set_peers({});
    restart_sender();
    set_peers({peer});
    EXPECT_THAT(kept_files->list_peers(), testing::ElementsAre(peer.name));
  }
  set_peers({{PeerId{3}, "other", {3}}});
  EXPECT_EQ(redirect("third", "other"), 1);
}

TEST_F(FileRedirectTest, OnlyAnEmptyDirectoryForgetsItsRenamedPeer) {
  const FileDescriptor peer_directory = open_directory_beneath(root, "post");
  const auto has_record = [&](std::vector<BulkPeer> peers) {
    set_peers(std::move(peers));
    follow_rename(context, *kept_files, "post");
    return load_addressee(peer_directory).has_value();
  };
  EXPECT_TRUE(has_record({{PeerId{1}, "renamed", {1}}}));
  fs::remove(source / "maps/waiting");
  EXPECT_TRUE(has_record({}));
  EXPECT_FALSE(has_record({{PeerId{1}, "renamed", {1}}}));
}

TEST_F(FileRedirectTest, StagedFileFollowsARenameAndDoesNotRepeat) {
  ASSERT_TRUE(run_until([&] { return !fs::exists(source / "maps/waiting"); }));
  ASSERT_EQ(consume_files(), all_files_);
  outbox.reset();
  set_peers({{PeerId{1}, "renamed", {1}}});
  follow_rename(context, *kept_files, "post");
  EXPECT_EQ(find_regular_file(root, "post", true), "");
  ASSERT_EQ(kept_files->list_lost_segments("renamed").size(), 1);

  transport = repeat_transport = nullptr;
  outbox.emplace(context, *kept_files, "renamed");
  run_for(10s);
  EXPECT_THAT(consume_files(), IsEmpty());
  wipe_receiver();
  run_for(10s);
  EXPECT_EQ(consume_files(), all_files_);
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

// Two vehicles and their spares take turns as the holder of the directory's name.
class RandomSuccessionTest : public testing::TestWithParam<std::uint64_t>, public OutboxFixture {
 protected:
  struct Vehicle {
    BulkPeer peer;
    fs::path inbox;
    std::set<std::string> unread_contents;
  };

  void SetUp() override {
    if (setxattr(directory.get_path().c_str(), "user.test", "", 0, 0) < 0) GTEST_SKIP() << "no extended attributes";
    step_duration = 500ms;
  }

  // The other vehicle is absent, or a peer under another name.
  void select_holder(std::size_t index, bool is_other_known) {
    holder_ = &vehicles_.at(index);
    std::vector peers = {holder_->peer};
    if (is_other_known) peers.emplace_back(vehicles_.at(1 - index).peer).name = "other";
    inbox = holder_->inbox;
    received = inbox / "drone";
    restart_receiver();
    set_peers(peers);
    restart_sender();
    run_step();
  }

  void read_files() {
    for (const auto& [name, content] : read_tree(received)) {
      EXPECT_TRUE(content.starts_with(holder_->inbox.native())) << name << " has reached the other vehicle";
      const bool is_marked = getxattr((received / name).c_str(), kPossibleRepeatAttribute, nullptr, 0) > 0;
      EXPECT_TRUE(is_marked || unmarked_contents_.insert(content).second) << name << " has two unmarked copies";
      holder_->unread_contents.erase(content);
    }
    consume_files();
  }

  std::array<Vehicle, 2> vehicles_ = {
      Vehicle{{PeerId{1}, "post", {1}, false, true, std::vector<Key>()}, directory.get_path() / "first"},
      Vehicle{{PeerId{2}, "post", {2}, false, true, std::vector<Key>()}, directory.get_path() / "second"}};
  Vehicle* holder_ = nullptr;
  std::set<std::string> unmarked_contents_;
};

TEST_P(RandomSuccessionTest, EveryFileReachesItsVehicleThroughSwapsAndSpares) {
  SeededRandom random(GetParam());
  select_holder(0, false);
  for (std::uint8_t step = 0; step < 200; ++step) {
    const std::uint64_t number = random.draw_integer() % 100;
    if (number < 30 && outbox->get_status().problems.empty()) {
      write_test_file(source / std::to_string(step),
                      *holder_->unread_contents.insert(fmt::format("{} {}", inbox.native(), step)).first);
    } else if (number >= 30 && number < 38) {
      select_holder(number % 2, number < 34);
    } else if (number >= 38 && number < 41) {
      holder_->peer.replaced_keys.value().push_back(std::exchange(holder_->peer.public_key, Key{3, step}));
      wipe_receiver();
      select_holder(holder_ - vehicles_.data(), false);
    } else if (number >= 41 && number < 50) {
      transport->replies.clear();
    } else if (number >= 50 && number < 58) {
      read_files();
    }
    run_step();
  }
  for (const std::size_t index : {0, 1, 0}) {
    select_holder(index, false);
    run_for(1min);
    read_files();
  }
  for (const Vehicle& vehicle : vehicles_) EXPECT_THAT(vehicle.unread_contents, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSuccessionTest, testing::Range<std::uint64_t>(1, 7));

}  // namespace
}  // namespace kestrel
