#include "files/peer_outbox.hpp"

#include <fcntl.h>

#include "files/outbox_file.hpp"

namespace kestrel {
namespace {

constexpr Duration kRetryInterval = 60s;
// A scan is followed by a pause of this many times its duration, which bounds the cost of a busy directory.
constexpr int kScanPauseFactor = 4;

}  // namespace

PeerOutbox::PeerOutbox(const OutboxContext& context, std::string peer)
    : context_(context),
      peer_(std::move(peer)),
      transport_(context.open_transport(peer_)),
      sender_(*transport_, {.open_file =
                                [this](const OutgoingFile& file) {
                                  return open_outbox_file(open_parent_directory(file),
                                                          split_last_component(file.name).second);
                                },
                            .report_outcome = std::bind_front(&PeerOutbox::handle_outcome, this),
                            .stop_token = context.stop_token}) {}

TimePoint PeerOutbox::run_step() {
  if (read_clock() >= retry_time_) {
    retry_time_ = kNever;
    for (const std::string& name : std::exchange(failed_names_, {})) names_.erase(name);
    request_scan(kDistantPast);
  }
  if (read_clock() >= scan_time_) scan_files();
  if (read_clock() >= send_time_) {
    const Result<TimePoint> next_time = sender_.advance_transfers(read_clock());
    send_time_ = next_time.value_or(read_clock() + kRetryInterval);
    const std::string& reason = next_time ? sender_.get_progress().wait_reason : next_time.error().message;
    if (!reason.empty()) log_problem(fmt::format("files for {} are waiting: {:?}", peer_, reason));
  }
  if (is_scan_truncated_ && names_.size() <= context_.max_file_count / 2) request_scan(kDistantPast);
  return std::min({scan_time_, send_time_, retry_time_});
}

void PeerOutbox::scan_files() {
  const TimePoint start_time = read_clock();
  scan_time_ = kNever;
  is_scan_truncated_ = false;
  const std::string previous_problem = std::exchange(scan_problem_, {});
  scan_entry(context_.root, peer_, "");
  min_scan_time_ = read_clock() + kScanPauseFactor * (read_clock() - start_time);
  request_scan(std::exchange(scan_time_, kNever));
  if (scan_problem_.empty()) return;
  retry_time_ = std::min(retry_time_, start_time + kRetryInterval);
  if (scan_problem_ != previous_problem) context_.log_event(scan_problem_);
}

void PeerOutbox::scan_directory(const FileDescriptor& directory, const std::string& prefix) {
  visit_entries(directory, [&](const std::string& entry_name) {
    if (context_.stop_token.stop_requested()) throw OperationStopped();
    const std::string name = prefix + entry_name;
    if ((entry_name.starts_with('.') && !entry_name.starts_with(kStagedFilePrefix)) || names_.contains(name)) {
      return true;
    }
    is_scan_truncated_ = names_.size() >= context_.max_file_count;
    if (!is_scan_truncated_) scan_entry(directory, entry_name, name);
    return !is_scan_truncated_;
  });
}

// `name` is relative to the peer's directory, and empty for that directory.
void PeerOutbox::scan_entry(const FileDescriptor& directory, const std::string& entry_name,
                            const std::string& name) try {
  const auto status = find_entry(directory, entry_name);
  if (!status) return;
  if (entry_name.starts_with(kStagedFilePrefix)) {
    // A crash interrupted remove_sent_file. A restored file causes another scan.
    finish_removal(directory, entry_name, "");
    return;
  }
  if (const Result<> result = check_file_name(name); !result && !name.empty()) throw FileError(result.error().message);
  if (S_ISDIR(status->st_mode) || name.empty()) {
    const FileDescriptor child = open_entry(directory, entry_name, O_RDONLY | O_DIRECTORY);
    context_.watch_directory(peer_, child);
    return scan_directory(child, name.empty() ? "" : name + "/");
  }
  if (!S_ISREG(status->st_mode)) throw FileError("it is not a regular file");
  const FileDescriptor file = open_outbox_file(directory, entry_name);
  const std::optional<Duration> settle_time = get_settle_time(file);
  // A writer's close causes a scan, unless it opened the file by another hard link.
  if (settle_time != Duration{}) return request_scan(read_clock() + settle_time.value_or(kRetryInterval));
  names_.insert(name);
  OutgoingFile outgoing{.name = name, .is_moved = true};
  outgoing.set_status(read_file_status(file));
  sender_.add_file(std::move(outgoing));
  send_time_ = kDistantPast;
} catch (const FileError& error) {
  if (error.error_number == ENOENT || !scan_problem_.empty()) return;
  scan_problem_ = fmt::format("cannot send {:?} from the outbox: {}", peer_ + "/" + name, error.what());
}

FileDescriptor PeerOutbox::open_parent_directory(const OutgoingFile& file) const {
  return open_directory_beneath(context_.root, peer_ + "/" + split_last_component(file.name).first);
}

void PeerOutbox::handle_outcome(const FileOutcome& outcome) {
  const OutgoingFile& file = outcome.file;
  try {
    if (outcome.state == FileState::kFailed) throw FileError(outcome.error);
    if (outcome.state == FileState::kChanged ||
        !remove_sent_file(open_parent_directory(file), split_last_component(file.name).second, file.version)) {
      log_problem(fmt::format("{:?} changed while it was being sent to {}", file.name, peer_));
      request_scan(kDistantPast);
    }
  } catch (const FileError& error) {
    if (error.error_number != ENOENT) {
      if (failed_names_.empty()) log_problem(fmt::format("{:?} stays in the outbox: {:?}", file.name, error.what()));
      failed_names_.push_back(file.name);
      retry_time_ = std::min(retry_time_, read_clock() + kRetryInterval);
      return;
    }
  }
  names_.erase(file.name);
}

void PeerOutbox::log_problem(std::string message) {
  if (message != last_problem_) context_.log_event(message);
  last_problem_ = std::move(message);
}

}  // namespace kestrel
