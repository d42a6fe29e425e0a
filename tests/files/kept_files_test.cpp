// When a sent file is kept, evicted, deleted or returned to the outbox.
#include <gmock/gmock.h>
#include <sys/wait.h>

#include "disk_space_interceptor.hpp"
#include "entry_interceptor.hpp"
#include "outbox_fixture.hpp"
#include "sync_interceptor.hpp"

namespace kestrel {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class KeptFilesTest : public testing::Test, public OutboxFixture {
 protected:
  KeptFilesTest() { step_duration = 500ms; }
  ~KeptFilesTest() override {
    handle_sync = {};
    handle_rename = {};
  }

  [[nodiscard]] bool wait_for_deletion(Duration timeout) {
    return run_until([&] { return !fs::exists(keep_directory); }, timeout);
  }

  [[nodiscard]] fs::path find_kept_path(const std::string& name) const {
    return fs::directory_iterator(keep_directory)->path() / name;
  }

  // The letter of each kept file, all of whose bytes are equal.
  [[nodiscard]] std::string read_kept_letters() const {
    std::string letters;
    for (const std::string& content : read_kept_files()) letters += content.front();
    return letters;
  }

  fs::path original_ = directory.get_path() / "original";
};

TEST_F(KeptFilesTest, KeepsEachFileForTheDurationOutsideThePeersDirectory) {
  context.keep_duration = 100s;
  send_file("logs/a", "first");
  EXPECT_TRUE(fs::is_empty(source / "logs"));
  EXPECT_EQ(refresh_status().file_count, 0U);
  EXPECT_EQ(fs::status(keep_directory).permissions(), fs::perms::owner_all);
  run_for(70s);
  send_file("logs/a", "second");
  run_for(20s);
  EXPECT_THAT(read_kept_files(), ElementsAre("first", "second"));
  run_for(RepeatSender::kMaxQueryInterval);
  EXPECT_THAT(read_kept_files(), ElementsAre("second"));
  EXPECT_TRUE(wait_for_deletion(2 * RepeatSender::kMaxQueryInterval));
  EXPECT_EQ(consume_files().size(), 2U);
  EXPECT_THAT(log_lines, IsEmpty());
}

TEST_F(KeptFilesTest, KeepsNothingWithADurationOfZero) {
  send_file("a", "first");
  transport->is_reachable = repeat_transport->is_reachable = false;
  context.keep_duration = {};
  EXPECT_TRUE(wait_for_deletion(3s));
  send_file("b", "second");
  EXPECT_FALSE(fs::exists(keep_directory));
}

TEST_F(KeptFilesTest, DeletesNoExpiredFileBeforeThePeerHasAnswered) {
  context.keep_duration = 10s;
  send_file("a", "first");
  for (const TimePoint end_time = now + 100s; now < end_time;) advance_sender();
  EXPECT_THAT(read_kept_files(), ElementsAre("first"));
  EXPECT_EQ(refresh_status().file_count, 0U);
  EXPECT_TRUE(wait_for_deletion(20s));
}

TEST_F(KeptFilesTest, DeletesTheFilesOfARemovedPeerAfterTheDuration) {
  context.keep_duration = 10s;
  send_file("a", "first");
  set_peers({});
  EXPECT_FALSE(wait_for_deletion(9s));
  EXPECT_TRUE(wait_for_deletion(3s));
}

TEST_F(KeptFilesTest, DeletesTheFilesBelowTheDirectoryOfARemovedPeerAfterARestart) {
  context.keep_duration = 10s;
  send_file("card/a", "first");
  fs::rename(keep_directory, source / "card" / kKeepDirectoryName);
  set_peers({});
  restart_sender();
  kept_files->load_tree("post");
  EXPECT_EQ(kept_files->get_usage().inode_count, 1U);
  for (const TimePoint end_time = now + 12s; now < end_time; now += step_duration) kept_files->run_step();
  EXPECT_TRUE(fs::is_empty(source / "card"));
}

TEST_F(KeptFilesTest, AgeLastsThroughARestartWhateverTheWallClockDoes) {
  context.keep_duration = 200s;
  for (const Duration clock_step : {Duration{}, Duration(-1000h), Duration(2000h)}) {
    send_file("a", "first");
    run_for(150s);
    initial_wall_time += clock_step;
    restart_sender();
    EXPECT_FALSE(wait_for_deletion(45s));
    EXPECT_TRUE(wait_for_deletion(70s));
  }
}

TEST_F(KeptFilesTest, ClockThatIsSetForwardExpiresNoFile) {
  send_file("a", "first");
  initial_wall_time += 1000h;
  send_file("b", "second");
  run_for(2 * RepeatSender::kMaxQueryInterval);
  EXPECT_THAT(read_kept_files(), ElementsAre("first", "second"));
}

TEST_F(KeptFilesTest, OffersAndDeletesTheFilesOfAManifestOfFormat1) {
  context.keep_duration = 30s;
  send_file("a", "first");
  const fs::path path = find_kept_path("0").replace_filename(KeptSegment::kManifestName);
  write_test_file(path, "\1" + read_test_file(path).erase(17, 8).substr(1));
  restart_sender();
  wipe_receiver();
  ASSERT_TRUE(run_until([&] { return fs::exists(received / "a"); }));
  run_for(5s);
  restart_sender();
  EXPECT_TRUE(wait_for_deletion(2min));
  EXPECT_EQ(consume_files(), (FileContents{{"a", "first"}}));
}

// No watch and no timestamp shows this change.
TEST_F(KeptFilesTest, ComparesTheContentsBeforeTheDeletion) {
  context.keep_duration = 10s;
  send_file("logs/a", "first");
  consume_files();
  fs::remove(source / "logs");
  const fs::file_time_type time = fs::last_write_time(find_kept_path("0"));
  write_test_file(find_kept_path("0"), "other");
  fs::last_write_time(find_kept_path("0"), time);
  restart_sender();
  ASSERT_TRUE(run_until([&] { return fs::exists(received / "logs/a"); }));
  EXPECT_EQ(consume_files(), (FileContents{{"logs/a", "other"}}));
}

TEST_F(KeptFilesTest, AnotherModificationTimeAloneIsNoChange) {
  context.keep_duration = 10s;
  send_file("a", "first");
  fs::last_write_time(find_kept_path("0"), fs::last_write_time(find_kept_path("0")) + 1h);
  restart_sender();
  EXPECT_TRUE(wait_for_deletion(30s));
  EXPECT_EQ(consume_files(), (FileContents{{"a", "first"}}));
}

TEST_F(KeptFilesTest, FindsTheBytesOfALateWriterAfterARestart) {
  write_test_file(source / "log", "first");
  const FileDescriptor resolved = open_path(source / "log", O_PATH);
  ASSERT_TRUE(drain_outbox());
  consume_files();
  outbox.reset();
  kept_files.reset();
  std::ofstream(fmt::format("/proc/self/fd/{}", resolved.get_number()), std::ios::app) << " second";
  restart_sender();
  EXPECT_EQ(refresh_status().file_count, 1U);
  ASSERT_TRUE(drain_outbox());
  EXPECT_EQ(consume_files(), (FileContents{{"log", "first second"}}));
}

TEST_F(KeptFilesTest, SendsNoChangeOfAnotherLinkAlsoAfterThatLinksDeletion) {
  context.keep_duration = 10s;
  for (const bool is_restarted : {false, true}) {
    write_test_file(original_, "first");
    fs::create_hard_link(original_, source / "log");
    ASSERT_TRUE(drain_outbox());
    std::ofstream(original_, std::ios::app) << " private";
    fs::remove(original_);
    if (is_restarted) restart_sender();
    EXPECT_TRUE(wait_for_deletion(30s));
    EXPECT_EQ(consume_files(), (FileContents{{"log", "first"}}));
    EXPECT_TRUE(fs::is_empty(source));
  }
}

TEST_F(KeptFilesTest, KeptLinkDoesNotHideAChangeOfTheStagedOne) {
  for (const bool is_restarted : {false, true}) {
    write_test_file(original_, "first");
    fs::create_hard_link(original_, source / "a");
    ASSERT_TRUE(drain_outbox());
    if (is_restarted) restart_sender();
    fs::rename(original_, source / "b");
    const FileDescriptor resolved = open_path(source / "b", O_PATH);
    ASSERT_TRUE(run_until([&] { return !fs::exists(source / "b"); }));
    consume_files();
    std::ofstream(fmt::format("/proc/self/fd/{}", resolved.get_number()), std::ios::app) << " second";
    ASSERT_TRUE(drain_outbox());
    EXPECT_EQ(consume_files(), (FileContents{{"b", "first second"}}));
  }
}

TEST_F(KeptFilesTest, EvictsTheOldestFilesWhenSpaceIsShort) {
  SmallDisk disk(source.parent_path(), 2'000'000);
  for (const char letter : std::string("abcdef")) {
    // Each run of the receiver has its own segment.
    if (letter == 'c') restart_receiver();
    send_file("log", std::string(102'400, letter));
  }
  EXPECT_EQ(read_kept_letters(), "abcdef");
  // The reserves take 200 kB, and each file takes its size twice.
  for (const auto& [other_bytes, letters] : {std::pair(900'000, "cdef"), {1'300'000, "ef"}, {1'900'000, ""}}) {
    disk.other_bytes = other_bytes;
    run_for(2 * KeptFiles::kStepInterval);
    EXPECT_EQ(read_kept_letters(), letters);
  }
  EXPECT_FALSE(fs::exists(keep_directory));
}

TEST_F(KeptFilesTest, FileThatCannotFitEvictsNoOther) {
  send_file("small", "a");
  write_test_file(source / "large", std::string(1'400'000, 'b'));
  ASSERT_TRUE(run_until([&] { return fs::exists(received / "large"); }));
  const SmallDisk disk(source.parent_path(), 2'000'000);
  ASSERT_TRUE(drain_outbox());
  EXPECT_EQ(read_kept_letters(), "a");
  EXPECT_EQ(consume_files().size(), 2U);
  EXPECT_THAT(log_lines, Contains(HasSubstr("space is short")));
}

TEST_F(KeptFilesTest, GivesItsSpaceToAnInboxThatCanUseIt) {
  const SmallDisk disk(source.parent_path(), 2'000'000);
  for (const char letter : std::string("abcd")) send_file("log", std::string(102'400, letter));
  FileReceiver own_receiver(own_inbox, {}, std::bind_front(&KeptFiles::free_space, &*kept_files));
  const auto query_file = [&](std::uint64_t size) {
    const FileRecord query{.size = size};
    return own_receiver.apply_records("post", {&query, 1}).at(0).status;
  };
  EXPECT_EQ(query_file(3'000'000), RecordStatus::kDeferred);
  EXPECT_EQ(read_kept_letters(), "abcd");
  EXPECT_EQ(query_file(1'550'000), RecordStatus::kDeferred);
  EXPECT_EQ(read_kept_letters(), "cd");
  EXPECT_EQ(query_file(1'550'000), RecordStatus::kPartial);
}

TEST_F(KeptFilesTest, CountsTheSpaceOfALinkOnceItIsTheLast) {
  write_test_file(original_, std::string(102'400, 'a'));
  fs::create_hard_link(original_, source / "log");
  ASSERT_TRUE(drain_outbox());
  run_for(2min);
  EXPECT_EQ(kept_files->get_usage().size, 0U);
  fs::remove(original_);
  EXPECT_TRUE(run_until([&] { return kept_files->get_usage().size >= 102'400; }, 2min));
}

TEST_F(KeptFilesTest, GivesTheSpaceOfALastLinkToAnInbox) {
  const SmallDisk disk(source.parent_path(), 2'000'000);
  write_test_file(original_, std::string(409'600, 'a'));
  fs::create_hard_link(original_, source / "log");
  ASSERT_TRUE(drain_outbox());
  run_for(2s);
  fs::remove(original_);
  FileReceiver own_receiver(own_inbox, {}, std::bind_front(&KeptFiles::free_space, &*kept_files));
  const FileRecord query{.size = 1'550'000};
  EXPECT_EQ(own_receiver.apply_records("post", {&query, 1}).at(0).status, RecordStatus::kDeferred);
  EXPECT_EQ(own_receiver.apply_records("post", {&query, 1}).at(0).status, RecordStatus::kPartial);
}

TEST_F(KeptFilesTest, DrainsTheOutboxIfTheManifestCannotBeWritten) {
  write_test_file(source / "a", "first");
  ASSERT_TRUE(run_until([&] { return !fs::exists(source / "a"); }));
  run_step();
  handle_sync = [](int) { return ENOSPC; };
  while (!fs::is_empty(source) && now < TimePoint(1min)) advance_sender();
  handle_sync = {};
  EXPECT_TRUE(fs::is_empty(source));
  EXPECT_TRUE(wait_for_deletion(3s));
  send_file("b", "second");
  EXPECT_THAT(read_kept_files(), ElementsAre("second"));
}

TEST_F(KeptFilesTest, StartsAgainAfterAUserHasDeletedItsDirectory) {
  send_file("a", "first");
  fs::remove_all(keep_directory);
  send_file("b", "second");
  run_for(2s);
  EXPECT_THAT(read_kept_files(), ElementsAre("second"));
  EXPECT_EQ(kept_files->get_usage().inode_count, 1U);
}

TEST_F(KeptFilesTest, SendsAgainAFileWhoseEntryIsDamaged) {
  context.keep_duration = 10s;
  send_file("a", "first");
  send_file("b", "second");
  consume_files();
  fs::resize_file(find_kept_path("manifest"), fs::file_size(find_kept_path("manifest")) - 1);
  restart_sender();
  ASSERT_TRUE(run_until([&] { return !read_tree(received).empty(); }));
  EXPECT_THAT(consume_files(), ElementsAre(testing::Pair(testing::StartsWith("recovered-"), "second")));
}

TEST_F(KeptFilesTest, LeavesTheFilesOfAManifestThatItCannotRead) {
  context.keep_duration = 1s;
  send_file("a", "first");
  write_test_file(find_kept_path("manifest"), "damaged");
  restart_sender();
  EXPECT_FALSE(wait_for_deletion(60s));
  EXPECT_THAT(read_kept_files(), ElementsAre("first"));
  EXPECT_THAT(log_lines, ElementsAre(HasSubstr("manifest is damaged")));
}

TEST_F(KeptFilesTest, UsesNoDirectoryOfAnotherUser) {
  fs::create_directory(keep_directory);
  constexpr uid_t kOtherUser = 61001;
  if (chown(keep_directory.c_str(), kOtherUser, kOtherUser) < 0) GTEST_SKIP() << "needs root";
  write_test_file(source / "a", "first");
  ASSERT_TRUE(run_until([&] { return kept_files->get_usage().inode_count == 1; }));
  EXPECT_TRUE(fs::is_empty(keep_directory));
  // A scan finds the directory that was used instead.
  restart_sender();
  wipe_receiver();
  ASSERT_TRUE(run_until([&] { return fs::exists(received / "a"); }));
  EXPECT_TRUE(fs::exists(source / kKeepDirectoryName));
}

TEST_F(KeptFilesTest, NeedsNoRenameFlags) {
  const auto run_without_flags = [&](Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      handle_rename = [](unsigned flags) { return flags == 0 ? 0 : EINVAL; };
      advance_sender();
      handle_rename = {};
      deliver_requests();
    }
  };
  context.keep_duration = 10s;
  write_test_file(source / "log", "first");
  FileDescriptor resolved = open_path(source / "log", O_PATH);
  run_without_flags(5s);
  EXPECT_TRUE(fs::is_empty(source));
  EXPECT_EQ(consume_files(), (FileContents{{"log", "first"}}));
  std::ofstream(fmt::format("/proc/self/fd/{}", resolved.get_number()), std::ios::app) << " second";
  resolved = {};
  run_without_flags(40s);
  EXPECT_THAT(consume_files(), ElementsAre(testing::Pair(testing::_, "first second")));
  EXPECT_EQ(read_tree(source.parent_path()), FileContents{});
}

TEST_F(KeptFilesTest, ManyFilesShareSyncsAndFillSeveralSegments) {
  constexpr std::size_t kFileCount = KeptSegment::kMaxFileCount + 10;
  context.keep_duration = 20s;
  for (std::size_t index = 0; index < kFileCount; ++index) write_test_file(source / std::to_string(index), "x");
  std::size_t sync_count = 0;
  handle_sync = [&](int) {
    ++sync_count;
    return 0;
  };
  ASSERT_TRUE(run_until([&] { return fs::is_empty(source); }));
  EXPECT_LT(sync_count, kFileCount / 10);
  EXPECT_EQ(kept_files->get_usage().inode_count, kFileCount);
  EXPECT_EQ(list_segments(root, kKeepDirectoryName).size(), 2U);
  EXPECT_TRUE(wait_for_deletion(60s));
}

// Runs one step in a child process, which exits before its sync, rename or unlink with `call_index`. Returns false if
// the step has fewer.
bool crash_sender(OutboxFixture& fixture, int call_index) {
  const pid_t child = fork();
  if (child == 0) {
    const auto count_call = [&](auto...) {
      if (call_index-- == 0) _exit(1);
      return 0;
    };
    handle_sync = count_call;
    handle_rename = count_call;
    handle_unlink = count_call;
    fixture.advance_sender();
    _exit(0);
  }
  int status = 0;
  EXPECT_EQ(waitpid(child, &status, 0), child);
  EXPECT_TRUE(WIFEXITED(status));
  fixture.restart_sender();
  return WEXITSTATUS(status) == 1;
}

// Without a wipe the files expire within the steps that crash.
TEST(KeptFilesCrashTest, EveryFileArrivesOnceAtEachDiskWhereverTheSenderCrashes) {
  constexpr int kLastStep = 11;
  const FileContents files = {{"a", "first"}, {"logs/b", "second"}};
  for (const bool is_wiped : {false, true}) {
    int crash_count = 0;
    for (int step_count = 3; step_count <= kLastStep; ++step_count) {
      for (int call_index = 0;; ++call_index, ++crash_count) {
        SCOPED_TRACE(fmt::format("is_wiped={} step_count={} call_index={}", is_wiped, step_count, call_index));
        OutboxFixture fixture;
        fixture.step_duration = 1s;
        fixture.context.keep_duration = is_wiped ? 1h : 2s;
        for (const auto& [name, content] : files) write_test_file(fixture.source / name, content);
        fixture.run_for(step_count * 1s);
        if (step_count == kLastStep) {
          ASSERT_EQ(fixture.read_kept_files().size(), is_wiped ? files.size() : 0);
        }
        const bool has_crashed = crash_sender(fixture, call_index);
        if (is_wiped) fixture.wipe_receiver();
        fixture.run_for(15s);
        ASSERT_EQ(fixture.consume_files(), files);
        ASSERT_EQ(read_tree(fixture.source), FileContents{});
        ASSERT_EQ(fixture.read_kept_files().size(), is_wiped ? files.size() : 0);
        if (!has_crashed) break;
      }
    }
    EXPECT_GT(crash_count, 0);
  }
}

}  // namespace
}  // namespace kestrel
