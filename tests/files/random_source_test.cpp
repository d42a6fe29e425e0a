// Users change, replace, link and remove the sources of an outbox and of `kestrel send`, while the inbox's disk fills,
// syncs fail, messages are lost and either end restarts. A second command sends the outbox's own files, or their hard
// links. An application consumes each file as soon as it appears.
#include <gtest/gtest.h>

#include "command_fixture.hpp"
#include "disk_space_interceptor.hpp"
#include "outbox_fixture.hpp"
#include "sync_interceptor.hpp"

namespace kestrel {
namespace {

constexpr std::uint64_t kSeedCount = 12;
constexpr int kFaultyStepCount = 400;
constexpr std::uint64_t kNameCount = 4;
constexpr std::uint64_t kMaxFileBytes = 300'000;
constexpr std::uint64_t kDiskBytes = 1'000'000;

// Every content is unique, so it identifies one state of one source.
struct ContentRecord {
  int offered_count = 0;
  int withdrawn_count = 0;  // By a user, before the sender had deleted it. It may or may not arrive.
  int shared_count = 0;     // Of the copies that the second command may add.
  int arrived_count = 0;
  int last_changed_run = 0;
  int last_shared_run = 0;
};

class RandomSourceTest : public testing::TestWithParam<std::uint64_t>, public OutboxFixture {
 protected:
  ~RandomSourceTest() override { handle_sync = {}; }

  std::uint64_t draw_index(std::uint64_t count) { return random_.draw_integer() % count; }

  std::string make_content(std::size_t size) {
    std::string content = fmt::format("{:08}", contents_.size()) + make_random_text(size, random_.draw_integer());
    contents_[content].offered_count = 1;
    return content;
  }

  void start_command() {
    command_.emplace(sent_);
    ++run_count_;
  }

  // The command derives the same version id as the outbox.
  void start_shared_command(const fs::path& outbox_path) {
    if (!fs::exists(outbox_path)) return;
    const fs::path link_path = links_ / outbox_path.filename();
    const bool uses_link = fs::exists(link_path) && fs::equivalent(link_path, outbox_path) && draw_index(4) > 0;
    shared_path_ = uses_link ? link_path : outbox_path;
    shared_command_.emplace(shared_path_);
    ++shared_run_count_;
  }

  // Each run may add one copy of each content that its path has had.
  void run_shared_command() {
    if (!shared_command_) return;
    if (fs::exists(shared_path_)) {
      ContentRecord& record = contents_.at(read_test_file(shared_path_));
      if (std::exchange(record.last_shared_run, shared_run_count_) != shared_run_count_) ++record.shared_count;
    }
    shared_command_->run_step(*receiver, now);
    record_arrivals();
    check_outcomes(std::exchange(shared_command_->outcomes, {}));
    if (shared_command_->sender.is_idle()) shared_command_.reset();
  }

  std::string draw_content() { return make_content(draw_index(kMaxFileBytes) >> 4 * draw_index(4)); }

  // The new inode leaves the other links of the old one unchanged.
  void replace_file(const fs::path& path, const std::string& content, std::optional<fs::file_time_type> time = {}) {
    write_test_file(scratch_path_, content);
    fs::last_write_time(scratch_path_, time.value_or(fs::file_time_type(1h * contents_.size())));
    fs::rename(scratch_path_, path);
  }

  // A command may send this file under the change time that it has listed, and a later one takes it for a new version.
  // So each run during which the change time changes can add one copy.
  void allow_repetition(const fs::path& path) {
    if (path.parent_path() != sent_) return;
    ContentRecord& record = contents_.at(read_test_file(path));
    if (std::exchange(record.last_changed_run, run_count_) == run_count_) return;
    ++record.offered_count;
    ++record.withdrawn_count;
  }

  void change_source(const fs::path& path) {
    const fs::path link_path = links_ / path.filename();
    if (!fs::exists(path)) {
      // The same inode is offered again, or a new file.
      if (path.parent_path() == source && fs::exists(link_path) && draw_index(2) == 0) {
        const std::string content = read_test_file(link_path);
        wait_for_new_change_time(link_path);
        fs::create_hard_link(link_path, path);
        ++contents_.at(content).offered_count;
      } else {
        replace_file(path, draw_content());
      }
      return;
    }
    const std::uint64_t action = draw_index(8);
    if (action < 3) {
      if (action > 0 || fs::hard_link_count(path) > 1) allow_repetition(path);
      fs::remove(link_path);
      if (action > 0) fs::create_hard_link(path, link_path);
      return;
    }
    const std::string old_content = read_test_file(path);
    const fs::file_time_type old_time = fs::last_write_time(path);
    ++contents_.at(old_content).withdrawn_count;
    if (action == 3) {
      fs::remove(path);
    } else if (action == 4) {
      replace_file(path, draw_content());
    } else if (action == 5 || fs::hard_link_count(path) > 1) {
      replace_file(path, make_content(old_content.size() - 8), old_time);
    } else {
      wait_for_new_change_time(path);
      write_test_file(path, action == 6 ? draw_content() : make_content(old_content.size() - 8));
      fs::last_write_time(path, action == 6 ? fs::file_time_type(1h * contents_.size()) : old_time);
    }
    if (action > 4 && fs::last_write_time(path) == old_time) allow_repetition(path);
  }

  void apply_random_fault() {
    const std::uint64_t number = draw_index(100);
    FakeTransport& selected = draw_index(2) == 0 ? *transport : command_->transport;
    if (number < 20) change_source(source / fmt::format("moved-{}", draw_index(kNameCount)));
    if (number >= 20 && number < 28) change_source(sent_ / fmt::format("copied-{}", draw_index(kNameCount)));
    if (number == 30 || number == 31) restart_sender();
    if (number == 32 || number == 33) restart_receiver();
    if (number == 34) start_command();
    if (number == 35 || number == 36) selected.requests.clear();
    if (number == 37 || number == 38) selected.replies.clear();
    if (number == 39) disk_.other_bytes = draw_index(2 * kDiskBytes);
    if (number >= 40 && number < 45) disk_.other_bytes = 0;
    if (number == 45) handle_sync = [count = draw_index(6)](int) mutable { return count-- == 0 ? ENOSPC : 0; };
    if (number >= 50 && (!shared_command_ || number == 50)) {
      start_shared_command(source / fmt::format("moved-{}", draw_index(kNameCount)));
    }
  }

  void record_arrivals() {
    for (const auto& [name, content] : consume_files()) {
      const auto entry = contents_.find(content);
      ASSERT_TRUE(entry != contents_.end()) << name << " has contents that no source had";
      ContentRecord& record = entry->second;
      ASSERT_LE(++record.arrived_count, record.offered_count + record.shared_count) << name << " arrived again";
    }
  }

  void check_outcomes(std::span<const FileOutcome> outcomes) {
    for (const FileOutcome& outcome : outcomes) {
      if (!outcome.is_delivered() || outcome.file.is_directory) continue;
      EXPECT_GE(contents_.at(read_test_file(outcome.file.path)).arrived_count, 1) << outcome.file.name;
    }
  }

  // Returns whether the command has ended with exit status 0.
  bool run_checked_step() {
    run_step();
    const std::size_t outcome_count = command_->outcomes.size();
    command_->run_step(*receiver, now);
    record_arrivals();
    check_outcomes(std::span(command_->outcomes).subspan(outcome_count));
    // The second command is slower than the outbox, so that either can finish first.
    if (draw_index(2) == 0) run_shared_command();
    if (!command_->sender.is_idle()) return false;
    const bool is_success = std::ranges::all_of(command_->outcomes, &FileOutcome::is_delivered);
    start_command();
    return is_success;
  }

  // Each file that has left the outbox has arrived, unless a user took it back.
  void check_outbox_files() {
    std::map<std::string, int> waiting_counts;
    for (const auto& [name, content] : read_tree(source)) {
      if (!name.starts_with('.')) ++waiting_counts[content];
    }
    for (const auto& [name, content] : read_tree(sent_)) ++waiting_counts[content];
    for (const auto& [content, record] : contents_) {
      const auto waiting = waiting_counts.find(content);
      const int waiting_count = waiting == waiting_counts.end() ? 0 : waiting->second;
      ASSERT_GE(record.arrived_count + record.withdrawn_count + waiting_count, record.offered_count)
          << "content " << content.substr(0, 8) << " is lost";
    }
  }

  SeededRandom random_{GetParam()};
  fs::path sent_ = directory.get_path() / "sent";
  fs::path links_ = directory.get_path() / "links";
  fs::path scratch_path_ = directory.get_path() / "scratch";
  SmallDisk disk_{inbox, kDiskBytes};
  std::map<std::string, ContentRecord> contents_;
  std::optional<FakeCommand> command_;
  int run_count_ = 0;
  std::optional<FakeCommand> shared_command_;
  fs::path shared_path_;
  int shared_run_count_ = 0;
};

TEST_P(RandomSourceTest, EachFileStaysOrArrivesWholeAndOnce) {
  for (const fs::path& path : {sent_, links_}) fs::create_directory(path);
  step_duration = 500ms;
  context.keep_duration = std::array<Duration, 3>{1h, 0s, 10s}[GetParam() % 3];
  start_command();
  for (int step = 0; step < kFaultyStepCount; ++step) {
    apply_random_fault();
    run_checked_step();
    check_outbox_files();
    ASSERT_FALSE(HasFailure()) << "step " << step;
  }

  handle_sync = {};
  disk_.other_bytes = 0;
  step_duration = 2s;
  // The first run may have listed the files before their last change.
  int success_count = 0;
  for (const TimePoint end_time = now + 30min; success_count < 2 || !fs::is_empty(source);) {
    ASSERT_TRUE(now < end_time) << "the transfers did not end: " << outbox->get_status().wait_reason;
    success_count += run_checked_step() ? 1 : 0;
  }
  check_outbox_files();
  for (const auto& [name, content] : read_tree(sent_)) EXPECT_GE(contents_.at(content).arrived_count, 1) << name;
  EXPECT_GT(std::ranges::count_if(contents_, [](const auto& entry) { return entry.second.arrived_count > 0; }), 5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSourceTest, testing::Range<std::uint64_t>(1, kSeedCount + 1));

}  // namespace
}  // namespace kestrel
