#include "files/sender.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "fake_transport.hpp"
#include "files/tree_walker.hpp"
#include "test_files.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kLargeSize = 3'000'000;

FileDescriptor open_source_file(const OutgoingFile& file) { return open_path(file.path, O_RDONLY); }

OutgoingFile find_source_file(const std::string& path) { return TreeWalker({path}).read_entry()->file; }

// Sends the directory "source" in virtual time.
class Transfer {
 public:
  void add_source_file(const std::string& name, const std::string& content) {
    write_test_file(source / name, content);
    contents["source/" + name] = content;
  }

  // A file that has an outcome is not added again.
  void start_sender() {
    transport.requests.clear();
    transport.replies.clear();
    sender.emplace(transport, FileSenderOptions{.open_file = open_source_file,
                                                .report_outcome = [this](const FileOutcome& outcome) {
                                                  EXPECT_TRUE(outcomes.emplace(outcome.file.name, outcome).second);
                                                }});
    const std::vector<std::string> paths = {source};
    for (TreeWalker walker(paths); const auto entry = walker.read_entry();) {
      if (!outcomes.contains(entry->file.name)) sender->add_file(entry->file);
    }
  }

  void advance_sender() { sender->advance_transfers(now += 100ms).value(); }

  void run_steps(int count) {
    for (; count > 0 && !sender->is_idle(); --count) {
      advance_sender();
      transport.deliver_request(*receiver);
    }
  }

  void finish_transfer() {
    run_steps(20'000);
    ASSERT_TRUE(sender->is_idle());
  }

  TemporaryDirectory directory;
  fs::path source = directory.get_path() / "source";
  fs::path inbox = directory.get_path() / "inbox";
  FileContents contents;
  FakeTransport transport;
  std::optional<FileReceiver> receiver{inbox};
  std::optional<FileSender> sender;
  std::map<std::string, FileOutcome> outcomes;
  TimePoint now;
};

class SenderTest : public testing::Test, public Transfer {
 protected:
  void start_large_file() {
    add_source_file("large", make_random_text(kLargeSize));
    start_sender();
    while (sender->get_progress().done_bytes < kLargeSize / 3) run_steps(1);
  }

  void expect_delivery() {
    finish_transfer();
    EXPECT_TRUE(read_tree(inbox / "drone") == contents);
    for (const auto& [name, outcome] : outcomes) EXPECT_TRUE(outcome.is_delivered()) << name << ": " << outcome.error;
  }
};

TEST_F(SenderTest, BatchesSmallFiles) {
  for (int index = 0; index < 2000; ++index) add_source_file(std::to_string(index), std::string(index % 50, 'x'));
  fs::create_directories(source / "empty/directory");
  start_sender();
  expect_delivery();
  // Each of the 2,001 entries has a query and a data record, and a request holds 1,024 records or 64 to 75 KiB.
  EXPECT_LE(transport.post_count, 6U);
  EXPECT_LE(transport.post_count - transport.query_request_count, 5U);
  EXPECT_TRUE(fs::is_directory(inbox / "drone/source/empty/directory"));
}

TEST_F(SenderTest, ResumesWithoutRepeatingBytes) {
  start_large_file();
  const std::uint64_t done_bytes = sender->get_progress().done_bytes;
  start_sender();
  expect_delivery();
  EXPECT_LT(done_bytes + sender->get_progress().posted_bytes, kLargeSize * 1.01);
  EXPECT_EQ(sender->get_progress().done_bytes, kLargeSize);

  outcomes.clear();
  start_sender();
  expect_delivery();
  EXPECT_EQ(outcomes.at("source/large").state, FileState::kAlreadyDelivered);
  EXPECT_LT(sender->get_progress().posted_bytes, 100U);
}

TEST_F(SenderTest, ReportsAnAbsentDaemonWhileRequestsAreUnanswered) {
  start_large_file();
  transport.read_error = BulkErrorCode::kUnavailable;
  run_steps(100);
  EXPECT_EQ(sender->get_progress().wait_reason, "read failed");
  transport.read_error.reset();
  expect_delivery();
  EXPECT_EQ(sender->get_progress().wait_reason, "");
}

TEST_F(SenderTest, ReportsAnOutageAndASilentPeer) {
  start_large_file();
  transport.is_reachable = false;
  advance_sender();
  EXPECT_EQ(sender->get_progress().wait_reason, "the peer is unreachable, or its link's allowance is spent");
  transport.is_reachable = true;
  for (; transport.sent_bytes < 300; ++transport.sent_bytes) advance_sender();
  EXPECT_EQ(sender->get_progress().wait_reason, "");
  while (sender->get_progress().wait_reason.empty()) now = sender->advance_transfers(now).value();
  EXPECT_EQ(sender->get_progress().wait_reason, "the peer has not answered");
  expect_delivery();
  EXPECT_EQ(sender->get_progress().wait_reason, "");
}

TEST_F(SenderTest, ContinuesAfterItsRequestsAreLost) {
  start_large_file();
  transport.requests.clear();
  expect_delivery();
}

TEST_F(SenderTest, StartsAgainAfterTheReceiversWipe) {
  start_large_file();
  fs::remove_all(inbox);
  expect_delivery();
}

TEST_F(SenderTest, StartsAgainIfThePartialFileIsCorrupt) {
  start_large_file();
  std::fstream(fs::directory_iterator(inbox / ".kestrel/drone")->path()) << "corrupt";
  receiver.emplace(inbox);
  expect_delivery();
}

TEST_F(SenderTest, DetectsAChangeAndDiscardsThePartialFile) {
  add_source_file("large", make_random_text(kLargeSize));
  start_sender();
  run_steps(3);
  std::ofstream(source / "large", std::ios::app) << "more";
  finish_transfer();
  EXPECT_EQ(outcomes.at("source/large").state, FileState::kChanged);
  EXPECT_EQ(read_tree(inbox / "drone"), FileContents{});
  EXPECT_EQ(read_tree(inbox / ".kestrel/drone"), FileContents{});
}

TEST_F(SenderTest, DistinguishesContentsWithOneVersion) {
  add_source_file("a", "hello");
  start_sender();
  advance_sender();
  // The receiver has other content under the same id.
  const Bytes body = unpack_body(transport.requests.front()).value();
  FileRecord record = make_data_record(0, "source/a", "jello");
  record.id = decode_request(body)->records.at(0).id;
  receiver->apply_records("drone", {&record, 1});
  contents = {{"source/a", "jello"}, {"source/a.2cf24dba", "hello"}};
  expect_delivery();
}

TEST_F(SenderTest, SendsASmallFileBeforeALargeOneEnds) {
  add_source_file("large", make_random_text(3 * kLargeSize));
  start_sender();
  run_steps(3);
  write_test_file(directory.get_path() / "small", "x");
  const std::vector<std::string> paths = {directory.get_path() / "small"};
  sender->add_file(TreeWalker(paths).read_entry()->file);
  while (outcomes.empty()) run_steps(1);
  EXPECT_TRUE(outcomes.contains("small"));
  EXPECT_LT(sender->get_progress().done_bytes, kLargeSize);
}

TEST_F(SenderTest, KeepsToTheReceiversWindow) {
  add_source_file("large", make_random_text(kLargeSize));
  transport.peer_window_bytes = 200'000;
  start_sender();
  std::uint64_t max_unanswered_bytes = 0;
  for (int count = 0; count < 100; ++count) {
    run_steps(1);
    const SendProgress& progress = sender->get_progress();
    max_unanswered_bytes = std::max(max_unanswered_bytes, progress.posted_bytes - progress.done_bytes);
  }
  EXPECT_LT(max_unanswered_bytes, 240'000U);
  expect_delivery();
}

TEST_F(SenderTest, WaitsWhileTheInboxIsUnusable) {
  add_source_file("a", "hello");
  write_test_file(inbox, "not a directory");
  start_sender();
  run_steps(600);
  EXPECT_NE(sender->get_progress().wait_reason.find("inbox"), std::string::npos);
  EXPECT_LT(transport.post_count, 10U);
  fs::remove(inbox);
  expect_delivery();
}

TEST_F(SenderTest, ReportsARefusalAndContinues) {
  add_source_file("blocked/a", "hello");
  add_source_file("b", "hello");
  fs::create_directories(inbox / "drone/source");
  fs::create_symlink("missing", inbox / "drone/source/blocked");
  start_sender();
  finish_transfer();
  EXPECT_EQ(outcomes.at("source/blocked/a").state, FileState::kFailed);
  EXPECT_EQ(outcomes.at("source/b").state, FileState::kDelivered);
}

TEST_F(SenderTest, KeepsHoles) {
  std::string content(8'000'000, '\0');
  for (const std::size_t offset : {4095, 7'000'001, 7'004'096}) content.replace(offset, 2, "ab");
  add_source_file("sparse", content);
  start_sender();
  expect_delivery();
  EXPECT_LT(get_allocated_bytes(read_file_status(open_path(inbox / "drone/source/sparse", O_RDONLY))), 500'000U);
}

TEST_F(SenderTest, SendsAGeneratedFileOnlyFromASnapshot) {
  add_source_file("empty", "");
  start_sender();
  sender->add_file(find_source_file("/proc/version"));
  finish_transfer();
  EXPECT_EQ(outcomes.extract("version").mapped().error, "the file is longer than its reported size");

  for (const fs::path path : {"/proc/version", "/sys/devices/system/cpu/possible"}) {
    OutgoingFile file = find_source_file(path);
    take_snapshot_if_generated(file, open_source_file);
    contents[file.name] = read_test_file(path);
    EXPECT_NE(contents[file.name], "");
    sender->add_file(file);
  }
  expect_delivery();
}

TEST(SnapshotTest, RefusesAnEndlessFile) {
  OutgoingFile file{.path = "/dev/zero"};
  EXPECT_THROW(take_snapshot_if_generated(file, open_source_file), FileError);
}

TEST_F(SenderTest, FailsForAnUnknownPeer) {
  add_source_file("a", "hello");
  transport.post_error = BulkErrorCode::kUnknownPeer;
  start_sender();
  EXPECT_FALSE(sender->advance_transfers(now));
}

void apply_random_fault(Transfer& transfer, std::uint64_t number) {
  FakeTransport& transport = transfer.transport;
  transport.post_error = number % 40 < 2 ? std::optional(BulkErrorCode::kUnavailable) : std::nullopt;
  if (number % 40 == 2 && !transport.requests.empty()) transport.requests.pop_front();
  if (number % 40 == 3) transport.requests.clear();
  if (number % 40 == 4 && !transport.replies.empty()) transport.replies.pop_back();
  if (number % 40 == 5) transport.deliver_request(*transfer.receiver);
  if (number % 40 == 6) transfer.receiver.emplace(transfer.inbox);
  if (number % 40 == 7) transfer.start_sender();
  if (number % 200 == 8) fs::remove_all(transfer.inbox / ".kestrel/drone");
}

// An application consumes each file as soon as it appears.
TEST(RandomFaultTest, EveryFileAppearsOnce) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SeededRandom random(seed);
    Transfer transfer;
    for (int index = 0; index < 8; ++index) {
      transfer.add_source_file(std::to_string(index),
                               make_random_text(random.draw_integer() % (16U << 2 * index), seed));
    }
    transfer.transport.peer_window_bytes = kMinPeerWindowBytes;
    transfer.start_sender();
    FileContents received;
    for (int step = 0; step < 20'000 && !transfer.sender->is_idle(); ++step) {
      apply_random_fault(transfer, random.draw_integer());
      transfer.run_steps(1);
      for (const auto& file : read_tree(transfer.inbox / "drone")) {
        ASSERT_TRUE(received.insert(file).second) << "seed " << seed << " repeated " << file.first;
        fs::remove(transfer.inbox / "drone" / file.first);
      }
    }
    ASSERT_TRUE(transfer.sender->is_idle()) << "seed " << seed;
    ASSERT_TRUE(received == transfer.contents) << "seed " << seed;
    for (const auto& [name, outcome] : transfer.outcomes) ASSERT_TRUE(outcome.is_delivered()) << "seed " << seed;
  }
}

TEST(TreeWalkerTest, ReportsLinksInsideADirectoryAndEqualNames) {
  const TemporaryDirectory directory;
  write_test_file(directory.get_path() / "a/x", "");
  fs::create_directories(directory.get_path() / "b");
  fs::create_symlink("../a/x", directory.get_path() / "b/x");
  const std::vector<std::string> files = {directory.get_path() / "b/x", directory.get_path() / "a/x"};
  EXPECT_FALSE(TreeWalker(files).check_paths());
  EXPECT_EQ(TreeWalker(files).read_entry()->error, "");
  const std::vector<std::string> directories = {directory.get_path() / "b/."};
  const TreeEntry link = TreeWalker(directories).read_entry().value();
  EXPECT_EQ(link.file.name, "b/x");
  EXPECT_NE(link.error, "");
}

}  // namespace
}  // namespace kestrel
