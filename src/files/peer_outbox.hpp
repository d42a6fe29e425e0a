// Sends the files in OUTBOX/PEER, and deletes each one that the peer has confirmed.
#pragma once

#include "files/sender.hpp"
#include "files/worker.hpp"

namespace kestrel {

struct OutboxContext {
  // Arranges a call of handle_transport_change when the transport's state changes.
  std::function<std::unique_ptr<FileTransport>(const std::string& peer)> open_transport;
  const FileDescriptor& root;
  FileLogger log_event;
  // Arranges a call of request_scan when `directory` changes. Throws FileError.
  std::function<void(const std::string& peer, const FileDescriptor& directory)> watch_directory;
  std::stop_token stop_token;
  std::size_t max_file_count = 0;  // For each peer.
};

class PeerOutbox {
 public:
  PeerOutbox(const OutboxContext& context, std::string peer);

  void request_scan(TimePoint time) { scan_time_ = std::min(scan_time_, std::max(time, min_scan_time_)); }
  void handle_transport_change() { send_time_ = kDistantPast; }

  // Returns when to call it again.
  TimePoint run_step();
  [[nodiscard]] bool has_files() const { return !names_.empty() || is_scan_truncated_; }

 private:
  void scan_files();
  void scan_directory(const FileDescriptor& directory, const std::string& prefix);
  void scan_entry(const FileDescriptor& directory, const std::string& entry_name, const std::string& name);
  [[nodiscard]] FileDescriptor open_parent_directory(const OutgoingFile& file) const;
  void handle_outcome(const FileOutcome& outcome);
  void log_problem(std::string message);

  const OutboxContext& context_;
  std::string peer_;
  std::unique_ptr<FileTransport> transport_;
  FileSender sender_;
  std::set<std::string> names_;  // Of the sender's files and of failed_names_.
  std::vector<std::string> failed_names_;
  bool is_scan_truncated_ = false;
  std::string scan_problem_;
  std::string last_problem_;
  TimePoint scan_time_ = kDistantPast;
  TimePoint min_scan_time_ = kDistantPast;
  TimePoint send_time_ = kNever;
  TimePoint retry_time_ = kNever;
};

}  // namespace kestrel
