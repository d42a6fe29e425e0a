#include <gmock/gmock.h>

#include "disk_space_interceptor.hpp"
#include "files/ledger.hpp"
#include "outbox_fixture.hpp"
#include "sync_interceptor.hpp"

namespace kestrel {
namespace {

using testing::Contains;
using testing::HasSubstr;

class PeerOutboxTest : public testing::Test, public OutboxFixture {
 protected:
  ~PeerOutboxTest() override { handle_sync = {}; }

  // The sender has not read the reply.
  bool run_until_arrival() {
    return run_until([&] { return !read_tree(received).empty(); });
  }

  std::uint64_t get_partial_bytes() {
    std::uint64_t size = 0;
    for (const auto& [name, content] : read_tree(inbox / ".kestrel/drone")) size += content.size();
    return size;
  }

  fs::path original_ = directory.get_path() / "original";
};

TEST_F(PeerOutboxTest, SendsAFileOnceWhateverHappensToItsOtherLinks) {
  for (int link_step = 0; link_step < 8; ++link_step) {
    for (const bool is_restarted : {false, true}) {
      const std::string name = fmt::format("{}-{}", link_step, is_restarted);
      write_test_file(original_, name);
      fs::create_hard_link(original_, source / name);
      for (int step = 0; step < link_step; ++step) run_step();
      FileContents files = consume_files();
      wait_for_new_change_time(original_);
      fs::remove(original_);
      if (is_restarted) restart_sender();
      ASSERT_TRUE(drain_outbox());
      for (const auto& file : consume_files()) EXPECT_TRUE(files.insert(file).second) << name;
      EXPECT_EQ(files, (FileContents{{name, name}}));
    }
  }
}

TEST_F(PeerOutboxTest, AddsAFileEachTimeOneInodeIsLinkedAgain) {
  write_test_file(original_, "orders");
  for (int restart_step = 0; restart_step < 16; ++restart_step) {
    wait_for_new_change_time(original_);
    fs::create_hard_link(original_, source / "orders");
    for (int step = 0; step < restart_step; ++step) run_step();
    restart_sender();
    ASSERT_TRUE(run_until([&] { return !fs::exists(source / "orders"); }));
    if (restart_step % 2 == 0) restart_sender();
    EXPECT_EQ(consume_files(), (FileContents{{"orders", "orders"}})) << restart_step;
  }
  EXPECT_TRUE(drain_outbox());
  EXPECT_EQ(consume_files(), FileContents{});
}

TEST_F(PeerOutboxTest, SendsAReplacementWithTheSameSizeAndTime) {
  for (int step_count = 0; step_count < 6; ++step_count) {
    const std::string name = std::to_string(step_count);
    write_test_file(source / name, "old");
    for (int step = 0; step < step_count; ++step) run_step();
    if (!fs::exists(source / name)) continue;
    replace_keeping_time(source / name, "new");
    ASSERT_TRUE(drain_outbox());
    EXPECT_THAT(consume_files(), Contains(testing::Pair(testing::_, "new"))) << step_count;
  }
}

TEST_F(PeerOutboxTest, SendsAFileAgainThatAnotherHasReplacedBeforeItsConfirmation) {
  for (const bool is_restarted : {false, true}) {
    write_test_file(source / "plan", "A");
    ASSERT_TRUE(run_until_arrival());
    wait_for_new_change_time(source / "plan");
    fs::rename(source / "plan", original_);
    write_test_file(source / "plan", "BB");
    if (is_restarted) restart_sender();
    ASSERT_TRUE(drain_outbox());
    EXPECT_EQ(consume_files().size(), 2U);
    fs::rename(original_, source / "plan");
    ASSERT_TRUE(drain_outbox());
    EXPECT_EQ(consume_files(), (FileContents{{"plan", "A"}}));
  }
}

TEST_F(PeerOutboxTest, DeletesALinkWhoseOriginalIsWrittenAfterTheConfirmation) {
  write_test_file(original_, "first");
  fs::create_hard_link(original_, source / "log");
  ASSERT_TRUE(run_until([&] { return !fs::exists(source / "log"); }));
  std::ofstream writer(original_, std::ios::app);
  writer << " second" << std::flush;
  ASSERT_TRUE(drain_outbox());
  EXPECT_EQ(consume_files(), (FileContents{{"log", "first"}}));
}

// An O_PATH descriptor has resolved the name and has no write access yet, like an `open` that is preempted.
TEST_F(PeerOutboxTest, KeepsTheBytesOfAWriterThatResolvedTheNameBeforeTheRename) {
  context.keep_duration = {};
  write_test_file(source / "log", "first");
  FileDescriptor resolved = open_path(source / "log", O_PATH);
  ASSERT_TRUE(run_until([&] { return !fs::exists(source / "log"); }));
  const TimePoint rename_time = now;
  while (now + step_duration < rename_time + PeerOutbox::kRemovalDelay) run_step();
  std::ofstream writer(fmt::format("/proc/self/fd/{}", resolved.get_number()), std::ios::app);
  resolved = {};
  run_for(10s);
  EXPECT_THAT(read_kept_files(), testing::ElementsAre("first"));
  writer << " second";
  writer.close();
  ASSERT_TRUE(drain_outbox());
  EXPECT_THAT(consume_files(), Contains(testing::Pair(testing::StartsWith("log."), "first second")));
}

TEST_F(PeerOutboxTest, ReleasesNoFileWhoseRenameIsNotDurable) {
  write_test_file(source / "a", "x");
  ASSERT_TRUE(run_until_arrival());
  const std::uint64_t post_count = transport->post_count;
  handle_sync = [](int) { return EIO; };
  for (int step = 0; step < 50; ++step) advance_sender();
  EXPECT_EQ(transport->post_count, post_count);
  EXPECT_EQ(outbox->get_status().file_count, 1U);
  handle_sync = {};
  EXPECT_TRUE(drain_outbox(2 * PeerOutbox::kRetryInterval));
  EXPECT_EQ(consume_files(), (FileContents{{"a", "x"}}));
}

TEST_F(PeerOutboxTest, ResumesTheFilesOfVersion01) {
  const std::string large = make_random_text(400'000);
  write_test_file(source / "arrived", "x");
  write_test_file(source / "large", large);
  write_test_file(inbox / ".kestrel/drone" / format_hexadecimal(make_old_id(source, "large")),
                  large.substr(0, 399'000));
  Database(inbox / ".kestrel/.ledger.db", nullptr)
      .execute_script(fmt::format(
          "PRAGMA journal_mode = WAL; PRAGMA user_version = 1;"
          "CREATE TABLE files (peer TEXT, id BLOB, sequence INTEGER, hash BLOB, PRIMARY KEY (peer, id)) WITHOUT ROWID;"
          "CREATE INDEX files_by_age ON files (peer, sequence); INSERT INTO files VALUES ('drone', x'{}', 1, x'{}')",
          format_hexadecimal(make_old_id(source, "arrived")), format_hexadecimal(compute_hash(to_bytes("x")))));
  ASSERT_TRUE(drain_outbox());
  EXPECT_TRUE(consume_files() == (FileContents{{"large", large}}));
  EXPECT_LE(transport->post_count, 5U);
  EXPECT_EQ(get_partial_bytes(), 0U);
}

TEST_F(PeerOutboxTest, SendsNothingFromInsideItsOwnInbox) {
  write_test_file(source / "a/received", "x");
  for (const fs::path& target : {directory.get_path(), source.parent_path(), source, source / "a"}) {
    fs::remove(own_inbox);
    fs::create_symlink(target, own_inbox);
    EXPECT_FALSE(drain_outbox(3s)) << target;
    EXPECT_THAT(outbox->get_status().wait_reason, HasSubstr("inbox_directory"));
  }
  EXPECT_EQ(consume_files(), FileContents{});
}

TEST_F(PeerOutboxTest, SendsTheReplacementOfAFileThatWaitsForSpace) {
  const SmallDisk disk(inbox, 1'000'000);
  write_test_file(source / "log", make_random_text(2'000'000));
  step_duration = 1s;
  for (int step = 0; step < 600; ++step) run_step();
  EXPECT_EQ(outbox->get_status().problems.at(0).name, "log");
  EXPECT_THAT(outbox->get_status().problems.at(0).reason, HasSubstr("no space"));
  write_test_file(source / "log", "short");
  EXPECT_TRUE(drain_outbox(10s));
  EXPECT_EQ(outbox->get_status().problem_count, 0U);
}

TEST_F(PeerOutboxTest, SendsFilesBehindRefusedAndDeferredOnes) {
  const SmallDisk disk(inbox, 400'000);
  context.max_file_count = 8;
  fs::create_directories(received);
  fs::create_symlink("missing", received / "refused");
  for (int index = 0; index < 40; ++index) {
    write_test_file(source / fmt::format("refused/{}", index), "x");
    write_test_file(source / fmt::format("deferred-{}", index), std::string(400'000, 'x'));
    write_test_file(source / fmt::format("valid-{}", index), "x");
  }
  ASSERT_TRUE(run_until([&] { return outbox->get_status().problem_count == 80 && read_tree(received).size() == 40; }));
  fs::remove(received / "refused");
  step_duration = 1s;
  EXPECT_TRUE(run_until([&] { return fs::is_empty(source / "refused"); }, 3 * PeerOutbox::kRetryInterval));
}

TEST_F(PeerOutboxTest, LogsEachFailureOnce) {
  fs::create_directories(received);
  fs::create_symlink("missing", received / "refused");
  fs::permissions(source, fs::perms::all);
  for (const std::string name : {"a", "b"}) {
    fs::create_symlink("missing", source / ("link-" + name));
    write_test_file(source / "refused" / name, "x");
    write_test_file(source / ("private-" + name), "x");
    fs::permissions(source / ("private-" + name), fs::perms(0600));
  }
  step_duration = 1s;
  EXPECT_FALSE(drain_outbox(4 * PeerOutbox::kRetryInterval));
  for (const char* name : {"link-a", "link-b", "refused/a", "refused/b", "private-a", "private-b"}) {
    EXPECT_THAT(log_lines, Contains(HasSubstr(name)).Times(1));
  }
  EXPECT_EQ(outbox->get_status().problem_count, 6U);
  EXPECT_EQ(outbox->get_status().file_count, 4U);
}

TEST_F(PeerOutboxTest, CountsAFileFromItsCloseToItsDeletion) {
  advance_sender();
  outbox->refresh_status();
  EXPECT_EQ(outbox->get_status().file_count, 0U);
  std::ofstream writer(source / "log");
  outbox->refresh_status();
  EXPECT_EQ(outbox->get_status().file_count, 0U);
  EXPECT_THAT(outbox->get_status().wait_reason, HasSubstr("open for writing"));
  writer.close();
  outbox->refresh_status();
  EXPECT_EQ(outbox->get_status().file_count, 1U);
  ASSERT_TRUE(run_until([&] { return outbox->get_status().file_count != 1; }));
  EXPECT_EQ(outbox->get_status().file_count, 0U);
  EXPECT_TRUE(fs::is_empty(source));
  EXPECT_TRUE(fs::exists(received / "log"));
}

TEST_F(PeerOutboxTest, TakesTheSpaceOfAnAbandonedPartialFile) {
  const SmallDisk disk(inbox, 3'000'000);
  for (const char* next_name : {"log", "other"}) {
    write_test_file(source / "log", make_random_text(2'000'000));
    ASSERT_TRUE(run_until([&] { return get_partial_bytes() > 1'200'000; }));
    restart_sender();
    fs::remove(source / "log");
    write_test_file(source / next_name, make_random_text(2'000'001));
    ASSERT_TRUE(run_until([&] { return fs::is_empty(source); }, 60s)) << next_name;
    EXPECT_EQ(consume_files().size(), 1U);
  }
}

TEST_F(PeerOutboxTest, KeepsAPartialFileForAFileThatCannotFit) {
  const SmallDisk disk(inbox, 3'000'000);
  write_test_file(source / "log", make_random_text(2'000'000));
  ASSERT_TRUE(run_until([&] { return get_partial_bytes() > 0; }));
  restart_sender();
  fs::remove(source / "log");
  write_test_file(source / "huge", make_random_text(4'000'000));
  step_duration = 1s;
  for (int step = 0; step < 600; ++step) run_step();
  EXPECT_GT(get_partial_bytes(), 0U);
}

}  // namespace
}  // namespace kestrel
