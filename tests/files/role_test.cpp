// Files that are addressed to the role `post`.
#include <gmock/gmock.h>
#include <sys/xattr.h>

#include <atomic>
#include <future>

#include "disk_space_interceptor.hpp"
#include "files/file_channel.hpp"
#include "files/publication.hpp"
#include "outbox_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RoleChannelTest : public testing::Test {
 protected:
  RoleChannelTest() { channel_.set_peers(posts_); }

  void connect_posts() {
    for (const BulkPeer& post : posts_) channel_.handle_channel_open(post.id, {});
  }

  void advance_time(Duration duration) {
    channel_.update_carrier();
    channel_.update_carrier();
    now_ = now_.load() + duration;
    channel_.update_carrier();
  }

  // Returns whether the post has been sent anything.
  bool drain_channel(std::size_t index) {
    Bytes bytes(1000);
    return channel_.read_channel_bytes(posts_[index].id, bytes, {}) > 0;
  }

  void send_reply(std::size_t index, const Bytes& payload) {
    Bytes bytes = {1, 0, 0, static_cast<std::uint8_t>(payload.size())};
    std::ranges::copy(payload, std::back_inserter(bytes));
    channel_.write_channel_bytes(posts_[index].id, bytes, {}, {});
  }

  void set_reachable(std::size_t index, bool is_reachable) {
    channel_.handle_channel_state(posts_[index].id, {is_reachable}, {});
  }
  Key get_carrier_key() { return transport_->take_state().value().carrier_key; }

  std::vector<BulkPeer> posts_ = {{PeerId{1}, "post-1", {1}, true}, {PeerId{2}, "post-2", {2}, true}};
  std::atomic<TimePoint> now_{};
  FileChannel channel_{[](PeerId) {}, [this] { return now_.load(); }};
  std::unique_ptr<FileTransport> transport_ = channel_.open_transport("post", {}, true);
};

TEST_F(RoleChannelTest, RequestsMoveToTheOtherPostAndLateRepliesDoNotCount) {
  connect_posts();
  ASSERT_TRUE(transport_->post_request({1}));
  EXPECT_TRUE(drain_channel(0));
  EXPECT_THAT(channel_.count_commands(), ElementsAre(testing::Pair("post", 1)));
  set_reachable(0, false);
  advance_time(PostSelector::kUnreachableTimeout / 2);
  EXPECT_EQ(get_carrier_key(), posts_[0].public_key);
  advance_time(PostSelector::kUnreachableTimeout / 2);
  EXPECT_EQ(transport_->take_state()->pending_count, 0);
  ASSERT_TRUE(transport_->post_request({2}));
  EXPECT_TRUE(drain_channel(1));

  set_reachable(0, true);
  set_reachable(1, false);
  advance_time(PostSelector::kUnreachableTimeout);
  ASSERT_TRUE(transport_->post_request({3}));
  send_reply(0, {1});
  EXPECT_EQ(transport_->take_state()->pending_count, 1);
}

TEST_F(RoleChannelTest, PostThatDefersOrIgnoresRequestsIsReplaced) {
  connect_posts();
  ASSERT_TRUE(transport_->post_request({1}));
  drain_channel(0);
  send_reply(0, pack_body(encode_reply({.results = {{RecordStatus::kDeferred}}})));
  EXPECT_EQ(get_carrier_key(), posts_[0].public_key);
  advance_time(PostSelector::kStallTimeout);
  EXPECT_EQ(get_carrier_key(), posts_[1].public_key);
  advance_time(1h);
  EXPECT_EQ(get_carrier_key(), posts_[1].public_key);
  ASSERT_TRUE(transport_->post_request({2}));
  advance_time(PostSelector::kStallTimeout);
  EXPECT_EQ(get_carrier_key(), posts_[0].public_key);
}

TEST_F(RoleChannelTest, RestartContinuesWithTheEarlierPost) {
  connect_posts();
  channel_.restore_carrier(posts_[1].public_key);
  EXPECT_EQ(get_carrier_key(), posts_[1].public_key);
}

TEST_F(RoleChannelTest, ChoiceOfAPostIsReportedForTheNextRun) {
  std::promise<void> report;
  channel_.set_carrier_listener([&](const Key& key) {
    if (key == posts_[1].public_key) report.set_value();
  });
  ASSERT_EQ(get_carrier_key(), posts_[0].public_key);
  channel_.handle_channel_open(posts_[1].id, {});
  advance_time(PostSelector::kUnreachableTimeout);
  EXPECT_EQ(report.get_future().wait_for(30s), std::future_status::ready);
  channel_.set_carrier_listener({});
}

TEST_F(RoleChannelTest, PostThatBlocksOneFileIsReplacedAlthoughItAnswers) {
  connect_posts();
  ASSERT_EQ(get_carrier_key(), posts_[0].public_key);
  transport_->set_blocked_carrier(posts_[0].public_key);
  advance_time({});
  ASSERT_EQ(get_carrier_key(), posts_[1].public_key);
  // A late report is about the previous post.
  transport_->set_blocked_carrier(posts_[0].public_key);
  advance_time({});
  EXPECT_EQ(get_carrier_key(), posts_[1].public_key);
}

TEST_F(RoleChannelTest, CertifiedPeerNamedPostLeavesTheNameToTheRole) {
  posts_[1].name = "post";
  posts_[1].is_certified = true;
  channel_.set_peers(posts_);
  EXPECT_EQ(get_carrier_key(), posts_[0].public_key);
}

TEST_F(RoleChannelTest, PeerNamedPostKeepsItsName) {
  posts_[1].name = "post";
  channel_.set_peers(posts_);
  EXPECT_EQ(transport_->take_state()->peer_key, posts_[1].public_key);
  EXPECT_FALSE(channel_.get_role_status());
}

TEST_F(RoleChannelTest, NeedsAPostUnlessOneIsExpected) {
  channel_.set_peers({});
  EXPECT_EQ(transport_->take_state().error().code, BulkErrorCode::kUnknownPeer);
  channel_.set_peers({}, true);
  EXPECT_EQ(transport_->take_state().error().code, BulkErrorCode::kUnavailable);
}

// To the outbox, another post is an inbox with another ledger.
class RoleOutboxTest : public testing::TestWithParam<std::uint64_t>, public OutboxFixture {
 protected:
  RoleOutboxTest() {
    step_duration = 500ms;
    context.has_role = true;
    set_peers({});
  }

  void SetUp() override {
    if (setxattr(directory.get_path().c_str(), "user.test", "", 0, 0) < 0) GTEST_SKIP() << "no extended attributes";
  }

  void switch_post() {
    std::swap(inbox, other_inbox_);
    received = inbox / "drone";
    transport->replies.clear();
    repeat_transport->replies.clear();
    restart_receiver();
  }

  // The post's reader takes the file, and the sender gets no confirmation.
  void publish_unconfirmed_file(const std::string& name, const std::string& content) {
    write_test_file(source / name, content);
    ASSERT_TRUE(run_until([&] { return fs::exists(received / name); }));
    transport->replies.clear();
    ASSERT_TRUE(fs::exists(source / name));
    consume_files();
  }

  [[nodiscard]] bool is_marked(const std::string& name) const {
    return getxattr((received / name).c_str(), kPossibleRepeatAttribute, nullptr, 0) > 0;
  }

  fs::path other_inbox_ = directory.get_path() / "other-inbox";
};

TEST_F(RoleOutboxTest, FileIsKeptUntilItHasLeftTheInbox) {
  context.keep_duration = {};
  write_test_file(received / "unread", "another file");
  send_file("read", "first");
  send_file("unread", "second");
  fs::remove(received / "read");
  fs::remove(received / "unread");
  step_duration = 1min;
  run_for(3h);
  EXPECT_THAT(read_kept_files(), ElementsAre("second"));

  step_duration = 500ms;
  switch_post();
  run_for(10s);
  EXPECT_TRUE(is_marked("unread"));
  EXPECT_EQ(consume_files(), (FileContents{{"unread", "second"}}));
  EXPECT_TRUE(run_until([&] { return !fs::exists(keep_directory); }));
}

TEST_F(RoleOutboxTest, UnreadFileStaysKeptAfterItsSenderIsRenamedTwice) {
  const auto rename_sender = [&](const std::string& name) {
    receiver->set_peers({{PeerId{1}, name, {7}}});
    transport->sender_name = repeat_transport->sender_name = name;
  };
  rename_sender("spare-1");
  send_file("first", "read");
  fs::remove(inbox / "spare-1/first");
  rename_sender("engine-7");
  send_file("second", "unread");
  rename_sender("engine-17");
  run_for(1min);
  EXPECT_THAT(read_kept_files(), ElementsAre("unread"));
  fs::remove(inbox / "engine-7/second");
  EXPECT_TRUE(run_until([&] { return !fs::exists(keep_directory); }, 5min));
}

TEST_F(RoleOutboxTest, FileThatWaitedThroughARebootIsMarked) {
  write_test_file(source / "log", "text");
  advance_sender();
  ASSERT_EQ(setxattr(source.c_str(), "user.kestrel.boot", "other", 5, XATTR_REPLACE), 0);
  restart_sender();
  ASSERT_TRUE(drain_outbox());
  EXPECT_TRUE(is_marked("log"));
}

TEST_F(RoleOutboxTest, LargeFileThatDoesNotFitBlocksThePostWhileSmallFilesArrive) {
  const SmallDisk disk(inbox, 1'000'000);
  transport->carrier_key = {1};
  write_test_file(source / "large", make_random_text(2'000'000));
  const auto measure_block_time = [&] {
    const TimePoint start_time = now;
    while (transport->blocked_key != transport->carrier_key && now < start_time + 10min) {
      write_test_file(source / std::to_string(now.time_since_epoch() / 1s), "small");
      run_for(2s);
    }
    return now - start_time;
  };
  EXPECT_THAT(measure_block_time(), testing::AllOf(testing::Ge(30s), testing::Lt(45s)));
  EXPECT_FALSE(consume_files().empty());
  // Each change repeats the unread files, so a file that fits nowhere causes ever fewer.
  transport->carrier_key = {2};
  EXPECT_THAT(measure_block_time(), testing::AllOf(testing::Ge(60s), testing::Lt(80s)));
  fs::remove(source / "large");
  EXPECT_TRUE(run_until([&] { return transport->blocked_key == Key{}; }));
}

TEST_F(RoleOutboxTest, PostThatMissedTheReleaseDoesNotGetTheFileAgain) {
  publish_unconfirmed_file("log", "first");
  switch_post();
  ASSERT_TRUE(run_until([&] { return fs::is_empty(source); }));
  switch_post();
  EXPECT_TRUE(run_until([&] { return !fs::exists(keep_directory); }));
  EXPECT_THAT(consume_files(), IsEmpty());
}

TEST_F(RoleOutboxTest, UnreleasedFileIsRecognizedAfterItsChangeTimeHasChanged) {
  publish_unconfirmed_file("log", "first");
  wait_for_new_change_time(source / "log");
  fs::create_hard_link(source / "log", directory.get_path() / "link");
  fs::remove(directory.get_path() / "link");
  restart_sender();
  switch_post();
  ASSERT_TRUE(run_until([&] { return fs::is_empty(source); }));
  switch_post();
  EXPECT_TRUE(run_until([&] { return !fs::exists(keep_directory); }));
  EXPECT_THAT(consume_files(), IsEmpty());
}

TEST_F(RoleOutboxTest, UnreleasedFileIsRecognizedAfterANewerOneWithItsName) {
  publish_unconfirmed_file("log", "first");
  switch_post();
  ASSERT_TRUE(run_until([&] { return fs::is_empty(source); }));
  switch_post();
  repeat_transport->post_error = BulkErrorCode::kUnavailable;
  send_file("log", "second");
  EXPECT_EQ(consume_files(), (FileContents{{"log", "second"}}));
  repeat_transport->post_error.reset();
  EXPECT_TRUE(run_until([&] { return !fs::exists(keep_directory); }));
  EXPECT_THAT(consume_files(), IsEmpty());
}

TEST_P(RoleOutboxTest, EveryFileReachesAReaderAndRepeatsOnlyMarkedAtAnotherPost) {
  SeededRandom random(GetParam());
  std::set<std::string> unread_contents;
  std::set<std::string> unmarked_contents;
  std::map<fs::path, std::set<std::string>> contents_by_inbox;
  const auto read_files = [&] {
    for (const auto& [name, content] : read_tree(received)) {
      EXPECT_TRUE(is_marked(name) || unmarked_contents.insert(content).second) << name;
      EXPECT_TRUE(contents_by_inbox[inbox].insert(content).second) << name;
      unread_contents.erase(content);
    }
    consume_files();
  };
  for (int step = 0; step < 200; ++step) {
    const std::uint64_t number = random.draw_integer() % 100;
    if (const fs::path path = source / std::to_string(number % 7); number < 30 && !fs::exists(path)) {
      write_test_file(
          path, *unread_contents.insert(std::to_string(step) + make_random_text(number == 0 ? 200'000 : number)).first);
    }
    if (number >= 30 && number < 34) restart_sender();
    if (number >= 34 && number < 38) restart_receiver();
    if (number >= 38 && number < 44) switch_post();
    if (number >= 44 && number < 54) transport->replies.clear();
    if (number >= 54 && number < 64) read_files();
    run_step();
  }
  switch_post();
  EXPECT_TRUE(run_until(
      [&] {
        read_files();
        return fs::is_empty(source) && !fs::exists(keep_directory);
      },
      5min));
  EXPECT_EQ(unread_contents.size(), 0U);
}

TEST_P(RoleOutboxTest, EveryFileReachesAReaderThroughRenamesOfItsSender) {
  SeededRandom random(GetParam());
  std::string sender_name = "drone";
  const auto apply_name = [&] {
    receiver->set_peers({{PeerId{1}, sender_name, {7}}});
    transport->sender_name = repeat_transport->sender_name = sender_name;
  };
  std::set<std::string> unread_contents;
  const auto read_files = [&] {
    for (const auto& [name, content] : read_tree(inbox)) {
      if (name.starts_with('.')) continue;
      unread_contents.erase(content);
      fs::remove(inbox / name);
    }
  };
  // No post has a reader until one of them is lost, so only the kept files can save its contents.
  for (int step = 0; step < 200; ++step) {
    const std::uint64_t number = random.draw_integer() % 100;
    if (number < 20) {
      write_test_file(source / std::to_string(step), *unread_contents.insert(std::to_string(step)).first);
    }
    if (number >= 20 && number < 30) sender_name = fmt::format("engine-{}", number % 4);
    if (number >= 30 && number < 33) restart_sender();
    if (number >= 33 && number < 35) switch_post();
    apply_name();
    run_step();
  }
  wipe_receiver();
  apply_name();
  EXPECT_TRUE(run_until(
      [&] {
        read_files();
        return fs::is_empty(source) && !fs::exists(keep_directory);
      },
      10min));
  EXPECT_THAT(unread_contents, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RoleOutboxTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace kestrel
