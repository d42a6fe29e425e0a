// An O_PATH descriptor has resolved a name and has no write access, like an `open` that is suspended.
#include <gmock/gmock.h>

#include "disk_space_interceptor.hpp"
#include "entry_interceptor.hpp"
#include "outbox_fixture.hpp"

namespace kestrel {
namespace {

using testing::Contains;
using testing::Pair;

// The parameter is the keep duration. With 3 s, files expire during the longer suspensions.
class LateWriterTest : public testing::TestWithParam<Duration>, public OutboxFixture {
 protected:
  LateWriterTest() { context.keep_duration = GetParam(); }
  ~LateWriterTest() override { link_error_number = 0; }

  // Returns a reference to the file from before it left the outbox.
  FileDescriptor send_referenced_file() {
    write_test_file(source / "log", "first");
    FileDescriptor resolved = open_path(source / "log", O_PATH);
    run_for(10s);
    EXPECT_EQ(consume_files(), (FileContents{{"log", "first"}}));
    return resolved;
  }

  void expect_late_bytes(FileDescriptor resolved) {
    append_text(std::move(resolved), " second");
    EXPECT_TRUE(run_until([&] { return fs::exists(received / "log"); }));
    EXPECT_EQ(consume_files(), (FileContents{{"log", "first second"}}));
    EXPECT_THAT(context.reference_tracker.take_late_writes(), testing::IsEmpty());
  }

  static void append_text(FileDescriptor resolved, std::string_view text) {
    std::ofstream(fmt::format("/proc/self/fd/{}", resolved.get_number()), std::ios::app) << text;
  }
};

TEST_P(LateWriterTest, BytesArriveAfterASuspensionOfAnyLength) {
  for (const Duration suspension : {0s, 1s, 2s, 10s, 200s}) {
    write_test_file(source / "log", "first");
    FileDescriptor resolved = open_path(source / "log", O_PATH);
    ASSERT_TRUE(run_until([&] { return !fs::exists(source / "log"); }));
    run_for(suspension);
    EXPECT_EQ(consume_files(), (FileContents{{"log", "first"}}));
    append_text(std::move(resolved), " second");
    EXPECT_EQ(refresh_status().file_count, 1U);
    ASSERT_TRUE(drain_outbox());
    EXPECT_EQ(consume_files(), (FileContents{{"log", "first second"}})) << to_seconds(suspension);
    EXPECT_TRUE(fs::is_empty(source));
  }
  EXPECT_EQ(context.reference_tracker.get_unverified_deletion_count(), 0U);
}

TEST_P(LateWriterTest, BytesOfEachOfSeveralWritersArrive) {
  write_test_file(source / "log", "0");
  std::array resolved = {open_path(source / "log", O_PATH), open_path(source / "log", O_PATH)};
  for (FileDescriptor& descriptor : resolved) {
    run_for(10s);
    consume_files();
    append_text(std::move(descriptor), "1");
  }
  ASSERT_TRUE(drain_outbox());
  EXPECT_EQ(consume_files(), (FileContents{{"log", "011"}}));
}

TEST_P(LateWriterTest, BytesArriveThroughEitherOfTwoLinks) {
  for (const char* name : {"a", "b"}) {
    write_test_file(source / "a", "first");
    fs::create_hard_link(source / "a", source / "b");
    FileDescriptor resolved = open_path(source / name, O_PATH);
    run_for(10s);
    append_text(std::move(resolved), " second");
    ASSERT_TRUE(drain_outbox());
    EXPECT_THAT(consume_files(), Contains(Pair(testing::_, "first second"))) << name;
  }
}

TEST_P(LateWriterTest, ReaderDelaysNeitherTheWaitNorTheNextFileOfThatName) {
  for (const bool is_restarted : {false, true}) {
    write_test_file(source / "log", "first");
    FileDescriptor reader = open_path(source / "log", O_RDONLY);
    ASSERT_TRUE(run_until([&] { return !fs::exists(source / "log"); }));
    if (is_restarted) restart_sender();
    run_for(3s);
    EXPECT_EQ(consume_files(), (FileContents{{"log", "first"}}));
    EXPECT_EQ(refresh_status().file_count, 0U);
    write_test_file(source / "log", "next");
    run_for(3s);
    EXPECT_EQ(consume_files(), (FileContents{{"log", "next"}}));
    reader = {};
    ASSERT_TRUE(drain_outbox(3s));
    EXPECT_EQ(consume_files(), FileContents{});
  }
}

TEST_P(LateWriterTest, FileThatAReaderHasKeptNeedsNoPeerAfterARestart) {
  for (const bool is_changed : {false, true}) {
    write_test_file(source / "log", "first");
    FileDescriptor reader = open_path(source / "log", O_RDONLY);
    run_for(5s);
    if (is_changed) append_text(std::move(reader), " second");
    reader = {};
    restart_sender();
    for (int step = 0; step < 3; ++step) advance_sender();
    EXPECT_EQ(refresh_status().file_count, is_changed ? 1U : 0U);
    EXPECT_EQ(fs::is_empty(source), !is_changed);
    ASSERT_TRUE(drain_outbox());
    EXPECT_EQ(consume_files().size(), is_changed ? 2U : 1U);
  }
}

TEST_P(LateWriterTest, RestartCompletesAnInterruptedReplacementOfTheEntry) {
  const fs::path child = source / ReferenceTracker::kDirectoryName;
  for (int step_count = 0; step_count < 4; ++step_count) {
    write_test_file(source / "log", "first");
    ASSERT_TRUE(run_until([&] { return !fs::exists(source / "log"); }));
    const std::string name = read_tree(source).begin()->first;
    fs::create_directory(child);
    if (step_count > 0) fs::rename(source / name, child / name);
    if (step_count > 1) fs::create_hard_link(child / name, source / name);
    if (step_count > 2) fs::remove(child / name);
    restart_sender();
    ASSERT_TRUE(run_until([&] { return fs::is_empty(source); })) << step_count;
    EXPECT_EQ(consume_files(), (FileContents{{"log", "first"}}));
  }
}

TEST_P(LateWriterTest, FileThatCannotBeLinkedIsStillDeleted) {
  write_test_file(source / "log", "first");
  fs::permissions(source, fs::perms::all);
  const FileDescriptor parent = open_path(source, O_RDONLY);
  const struct stat status = find_entry(parent, "log").value();
  constexpr uid_t kOtherUser = 61001;
  if (seteuid(kOtherUser) < 0) GTEST_SKIP() << "needs root";
  EXPECT_NO_THROW(context.reference_tracker.track_entry(parent, "log", status));
  ASSERT_EQ(seteuid(0), 0);
  EXPECT_EQ(read_tree(source), (FileContents{{"log", "first"}}));
  EXPECT_TRUE(run_until([&] { return fs::is_empty(source); }));
}

TEST_P(LateWriterTest, BytesArriveThroughAFileThatCannotBeLinked) {
  link_error_number = EPERM;
  SmallDisk disk(source.parent_path(), 100'000'000);
  for (const std::uint64_t used_bytes : {0, 94'000'000}) {
    disk.other_bytes = used_bytes;
    FileDescriptor resolved = send_referenced_file();
    disk.other_bytes = 94'000'000;
    run_for(10s);
    expect_late_bytes(std::move(resolved));
  }
}

TEST_P(LateWriterTest, LargeFileThatCannotBeLinkedStaysUntilTheDiskIsNearlyFull) {
  link_error_number = EPERM;
  write_test_file(source / "log", std::string(1'000'000, 'a'));
  ASSERT_TRUE(run_until([&] { return fs::exists(received / "log"); }));
  SmallDisk disk(source.parent_path(), 10'000'000);
  disk.other_bytes = 8'300'000;
  consume_files();
  run_for(10s);
  EXPECT_TRUE(fs::exists(keep_directory));
  EXPECT_EQ(context.reference_tracker.get_unverified_deletion_count(), 0U);
  disk.other_bytes = 8'700'000;
  ASSERT_TRUE(run_until([&] { return !fs::exists(keep_directory); }));
  EXPECT_EQ(context.reference_tracker.get_unverified_deletion_count(), 1U);
}

TEST_P(LateWriterTest, BytesArriveAfterARestartDuringTheSuspension) {
  FileDescriptor resolved = send_referenced_file();
  context.reference_tracker = {};
  restart_sender();
  run_for(10s);
  expect_late_bytes(std::move(resolved));
}

TEST_P(LateWriterTest, WriteAfterAnUnavoidableDeletionIsReported) {
  link_error_number = EPERM;
  SmallDisk disk(source.parent_path(), 100'000'000);
  for (const bool is_disk_full : {false, true}) {
    step_duration = 100ms;
    FileDescriptor resolved = send_referenced_file();
    disk.other_bytes = is_disk_full ? disk.capacity_bytes : 0;
    step_duration = is_disk_full ? 1s : 1min;
    ASSERT_TRUE(run_until([&] { return !fs::exists(keep_directory); }, 70 * step_duration));
    EXPECT_THAT(context.reference_tracker.take_late_writes(), testing::IsEmpty());
    append_text(std::move(resolved), " second");
    EXPECT_THAT(context.reference_tracker.take_late_writes(), testing::ElementsAre("log"));
  }
}

INSTANTIATE_TEST_SUITE_P(KeepDurations, LateWriterTest, testing::Values(0s, 3s, 1h));

}  // namespace
}  // namespace kestrel
