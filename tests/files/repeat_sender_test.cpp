// What a peer gets after it has lost its disk, or has returned with an earlier copy of it.
#include <gmock/gmock.h>
#include <sys/xattr.h>

#include "disk_space_interceptor.hpp"
#include "files/publication.hpp"
#include "outbox_fixture.hpp"
#include "read_interceptor.hpp"

namespace kestrel {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class RepeatSenderTest : public testing::Test, public OutboxFixture {
 protected:
  RepeatSenderTest() { step_duration = 500ms; }
  ~RepeatSenderTest() override { should_fail_read = {}; }

  void SetUp() override {
    if (setxattr(directory.get_path().c_str(), "user.test", "", 0, 0) < 0) GTEST_SKIP() << "no extended attributes";
  }

  [[nodiscard]] bool is_marked(const std::string& name) const {
    return getxattr((received / name).c_str(), kPossibleRepeatAttribute, nullptr, 0) > 0;
  }

  // The copy has the ledger's log too, as an image of the disk would.
  void save_image() {
    fs::remove_all(image_);
    fs::create_directories(inbox);
    fs::copy(inbox, image_, fs::copy_options::recursive);
  }

  void restore_image() {
    wipe_receiver();
    if (fs::exists(image_)) fs::copy(image_, inbox, fs::copy_options::recursive);
  }

  [[nodiscard]] std::multiset<std::string> read_received_contents() const {
    std::multiset<std::string> contents;
    for (const auto& [name, content] : read_tree(received)) contents.insert(content);
    return contents;
  }

  fs::path image_ = directory.get_path() / "image";
};

TEST_F(RepeatSenderTest, OffersEveryKeptFileAfterEachWipe) {
  const FileContents files = {{"a", "first"}, {"empty", ""}, {"logs/large", make_random_text(400'000)}};
  for (const auto& [name, content] : files) send_file(name, content);
  EXPECT_FALSE(is_marked("a"));
  const fs::file_time_type time = fs::last_write_time(received / "a");
  for (const bool is_restarted : {false, true, false}) {
    if (is_restarted) restart_sender();
    wipe_receiver();
    ASSERT_TRUE(run_until([&] { return outbox->get_status().file_count == files.size(); }, 3s));
    ASSERT_TRUE(run_until([&] { return refresh_status().file_count == 0; }));
    EXPECT_TRUE(read_tree(received) == files);
    EXPECT_TRUE(is_marked("a") && is_marked("empty") && is_marked("logs/large"));
    EXPECT_TRUE(fs::last_write_time(received / "a") == time);
  }
  EXPECT_THAT(log_lines, Contains(HasSubstr("offering 3 again")).Times(3));
}

TEST_F(RepeatSenderTest, FindsAnInboxThatIsReplacedWithoutARestart) {
  send_file("a", "first");
  run_for(5s);
  fs::remove_all(inbox);
  EXPECT_TRUE(run_until([&] { return fs::exists(received / "a"); }, RepeatSender::kMaxQueryInterval + 5s));
}

TEST_F(RepeatSenderTest, RestartsRepeatNothingAndCostOneQuery) {
  for (int index = 0; index < 20; ++index) send_file(std::to_string(index), "x");
  consume_files();
  restart_sender();
  run_for(5s);
  restart_receiver();
  run_for(5s);
  EXPECT_EQ(repeat_transport->post_count, 2U);
  EXPECT_EQ(consume_files(), FileContents{});
}

TEST_F(RepeatSenderTest, RestoredImageGetsOnlyTheLaterFiles) {
  send_file("earlier", "first");
  consume_files();
  save_image();
  send_file("later", "second");
  restore_image();
  run_for(10s);
  EXPECT_EQ(consume_files(), (FileContents{{"later", "second"}}));
}

TEST_F(RepeatSenderTest, OffersAFileThatIsLostBeforeItsRelease) {
  for (const Duration keep_duration : {Duration{}, Duration(1h)}) {
    context.keep_duration = keep_duration;
    write_test_file(source / "a", "first");
    while (fs::exists(source / "a")) {
      deliver_requests();
      advance_sender();
    }
    wipe_receiver();
    run_for(10s);
    EXPECT_EQ(read_tree(received), (FileContents{{"a", "first"}}));
    EXPECT_TRUE(is_marked("a"));
    consume_files();
  }
}

TEST_F(RepeatSenderTest, FileThatIsLostBeforeItsReleaseKeepsItsMarkThroughARestart) {
  SmallDisk disk(source.parent_path(), 100'000'000);
  for (const bool is_space_short : {false, true}) {
    context.keep_duration = is_space_short ? Duration(1h) : Duration{};
    disk.other_bytes = is_space_short ? 92'000'000 : 0;
    write_test_file(source / "a", "first");
    while (fs::exists(source / "a")) {
      deliver_requests();
      advance_sender();
    }
    wipe_receiver();
    ASSERT_TRUE(run_until([&] { return fs::exists(source / "a") || fs::is_empty(source); }));
    restart_sender();
    run_for(10s);
    EXPECT_EQ(read_tree(received), (FileContents{{"a", "first"}}));
    EXPECT_TRUE(is_marked("a")) << is_space_short;
    EXPECT_FALSE(fs::exists(keep_directory));
    consume_files();
  }
}

TEST_F(RepeatSenderTest, EachFileOfOneNameArrivesAgainAlsoWithEqualContents) {
  for (const char* content : {"drop", "drop", "drop", "refill"}) {
    write_test_file(source / "events", content);
    fs::last_write_time(source / "events", {});
    wait_for_new_change_time(source / "events");
    ASSERT_TRUE(drain_outbox());
  }
  wipe_receiver();
  run_for(10s);
  EXPECT_THAT(read_received_contents(), ElementsAre("drop", "drop", "drop", "refill"));
}

TEST_F(RepeatSenderTest, DeletedLedgerAddsNoCopyOfAFileInTheInbox) {
  send_file("present", "first");
  send_file("consumed", "second");
  fs::remove(received / "consumed");
  restart_receiver();
  fs::remove_all(inbox / ".kestrel");
  run_for(10s);
  EXPECT_EQ(read_tree(received), (FileContents{{"consumed", "second"}, {"present", "first"}}));
  EXPECT_FALSE(is_marked("present"));
}

TEST_F(RepeatSenderTest, LostFileIsNeitherEvictedNorExpiredAlsoAfterARestart) {
  context.keep_duration = 5s;
  send_file("a", "first");
  wipe_receiver();
  SmallDisk disk(source.parent_path(), 1'000'000);
  ASSERT_TRUE(run_until([&] { return outbox->get_status().file_count == 1; }));
  disk.other_bytes = disk.capacity_bytes;
  restart_sender();
  run_for(30s);
  EXPECT_THAT(outbox->get_status().problems, ElementsAre(testing::Field(&OutboxProblem::name, "a")));
  disk.other_bytes = 0;
  EXPECT_TRUE(run_until([&] { return fs::exists(received / "a"); }, 1min));
  // Its time starts again.
  run_for(3s);
  EXPECT_THAT(read_kept_files(), ElementsAre("first"));
  EXPECT_TRUE(run_until([&] { return !fs::exists(keep_directory); }));
}

TEST_F(RepeatSenderTest, RefusedFileReturnsToTheOutboxAndKeepsItsMark) {
  send_file("logs/a", "first");
  send_file("b", "second");
  wipe_receiver();
  fs::create_directories(received);
  fs::create_symlink("missing", received / "logs");
  run_for(10s);
  EXPECT_EQ(read_tree(received), (FileContents{{"b", "second"}}));
  EXPECT_EQ(read_tree(source / "logs"), (FileContents{{"a", "first"}}));
  EXPECT_EQ(refresh_status().file_count, 1U);

  restart_sender();
  fs::rename(source / "logs/a", source / "renamed");
  write_test_file(source / "new", "third");
  ASSERT_TRUE(drain_outbox());
  EXPECT_TRUE(is_marked("renamed"));
  EXPECT_FALSE(is_marked("new"));
}

// The application can take a file before the sender has the confirmation.
TEST_F(RepeatSenderTest, UnconfirmedFileIsMarkedAfterAWipe) {
  context.keep_duration = {};
  for (const bool is_restarted : {false, true}) {
    write_test_file(source / "a", "first");
    ASSERT_TRUE(run_until([&] { return fs::exists(received / "a"); }));
    transport->replies.clear();
    wipe_receiver();
    if (is_restarted) restart_sender();
    ASSERT_TRUE(drain_outbox());
    EXPECT_TRUE(is_marked("a")) << is_restarted;
    send_file("b", "second");
    EXPECT_FALSE(is_marked("b"));
    consume_files();
  }
}

TEST_F(RepeatSenderTest, LostRequestMarksNothingAfterRestarts) {
  for (const bool is_restarted : {false, true}) {
    write_test_file(source / "a", "first");
    const std::uint64_t query_count = transport->query_request_count;
    ASSERT_TRUE(run_until([&] { return transport->query_request_count > query_count; }));
    advance_sender();
    ASSERT_EQ(transport->requests.size(), 1U);
    restart_receiver();
    if (is_restarted) restart_sender();
    ASSERT_TRUE(drain_outbox());
    EXPECT_FALSE(is_marked("a")) << is_restarted;
    EXPECT_EQ(consume_files(), (FileContents{{"a", "first"}}));
  }
}

TEST_F(RepeatSenderTest, ReadErrorAfterTheArrivalOfAnOfferAddsNoCopy) {
  send_file("a", "first");
  wipe_receiver();
  should_fail_read = [&](const std::string& path) { return path.ends_with("/0") && fs::exists(received / "a"); };
  ASSERT_TRUE(run_until([&] { return outbox->get_status().problem_count == 1; }));
  should_fail_read = {};
  ASSERT_TRUE(run_until([&] { return refresh_status().file_count == 0; }));
  EXPECT_EQ(read_tree(received), (FileContents{{"a", "first"}}));
  EXPECT_THAT(read_kept_files(), ElementsAre("first"));
}

TEST_F(RepeatSenderTest, ReadErrorOfAStagedFileDoesNotCostItsCopy) {
  write_test_file(source / "a", "first");
  ASSERT_TRUE(run_until([&] { return !fs::exists(source / "a"); }));
  restart_sender();
  int failure_count = 0;
  should_fail_read = [&](const std::string& path) { return path.starts_with(source.native()) && failure_count++ == 0; };
  ASSERT_TRUE(drain_outbox(2 * PeerOutbox::kRetryInterval));
  EXPECT_GT(failure_count, 0);
  EXPECT_THAT(read_kept_files(), ElementsAre("first"));
}

TEST_F(RepeatSenderTest, OffersALinkOnlyWithTheContentsThatWereSent) {
  for (const std::string name : {"appended", "rewritten", "unchanged"}) {
    write_test_file(directory.get_path() / name, "first");
    fs::create_hard_link(directory.get_path() / name, source / name);
  }
  ASSERT_TRUE(drain_outbox());
  write_test_file(directory.get_path() / "appended", "first second");
  write_test_file(directory.get_path() / "rewritten", "other");
  wipe_receiver();
  run_for(10s);
  EXPECT_EQ(read_tree(received), (FileContents{{"unchanged", "first"}}));
  EXPECT_THAT(log_lines, Contains(HasSubstr("changed through another link")).Times(2));
  EXPECT_EQ(refresh_status().file_count, 0U);
}

TEST_F(RepeatSenderTest, FilesFollowTheKeyAndOtherwiseTheName) {
  send_file("a", "first");
  set_peers({{PeerId{1}, "north", {1}}, {PeerId{2}, "post", {2}}});
  EXPECT_THAT(kept_files->list_peers(), ElementsAre("north"));
  wipe_receiver();
  run_for(10s);
  EXPECT_EQ(read_tree(received), FileContents{});
  // The retired key's name is "north", so the holder of its earlier name is not its spare.
  set_peers({{PeerId{2}, "post", {2}}});
  run_for(10s);
  EXPECT_EQ(read_tree(received), FileContents{});
  set_peers({{PeerId{1}, "post", {1}}});
  set_peers({{PeerId{2}, "post", {2}}});
  run_for(10s);
  EXPECT_EQ(read_tree(received), (FileContents{{"a", "first"}}));
}

class RandomDiskLossTest : public RepeatSenderTest, public testing::WithParamInterface<std::uint64_t> {};

// No application removes a file, so the inbox must end with each one, whatever it has lost on the way.
TEST_P(RandomDiskLossTest, InboxEndsWithEveryFile) {
  SeededRandom random(GetParam());
  std::set<std::string> expected_contents;
  for (int step = 0; step < 200; ++step) {
    const std::uint64_t number = random.draw_integer() % 100;
    const fs::path path = source / fmt::format("{}/{}", number % 2, number % 3);
    if (number < 25 && !fs::exists(path)) {
      const std::string content = std::to_string(step) + make_random_text(number == 0 ? 200'000 : number, step);
      write_test_file(path, content);
      expected_contents.insert(content);
    }
    if (number >= 30 && number < 35) restart_sender();
    if (number >= 35 && number < 40) restart_receiver();
    if (number == 40 || number == 41) wipe_receiver();
    if (number >= 42 && number < 48) save_image();
    if (number >= 48 && number < 52) restore_image();
    if (number >= 52 && number < 56) repeat_transport->requests.clear();
    if (number >= 56 && number < 60) repeat_transport->replies.clear();
    if (number >= 60 && number < 70) advance_sender();
    run_step();
  }
  run_for(4 * KeptFiles::kRetryInterval);
  EXPECT_EQ(refresh_status().file_count, 0U);
  const std::multiset<std::string> contents = read_received_contents();
  EXPECT_TRUE(std::set(contents.begin(), contents.end()) == expected_contents);
  EXPECT_EQ(read_kept_files().size(), expected_contents.size());
}

// An application takes each file as soon as it appears.
TEST_P(RandomDiskLossTest, EachRepeatIsMarked) {
  SeededRandom random(GetParam());
  std::set<std::string> unmarked_names;
  for (int step = 0; step < 200; ++step) {
    const std::uint64_t number = random.draw_integer() % 100;
    if (number < 30) write_test_file(source / std::to_string(step), make_random_text(number == 0 ? 200'000 : number));
    if (number >= 30 && number < 36) restart_sender();
    if (number >= 36 && number < 42) restart_receiver();
    if (number >= 42 && number < 48) wipe_receiver();
    if (number >= 48 && number < 68) transport->replies.clear();
    run_step();
    for (const auto& [name, content] : read_tree(received)) {
      EXPECT_TRUE(is_marked(name) || unmarked_names.insert(name).second) << name;
    }
    consume_files();
  }
  EXPECT_FALSE(unmarked_names.empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomDiskLossTest, testing::Range<std::uint64_t>(1, 7));

}  // namespace
}  // namespace kestrel
