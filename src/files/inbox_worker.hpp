// The thread that applies the peers' requests to the inbox directory and answers them.
#pragma once

#include "files/file_channel.hpp"
#include "files/store_migration.hpp"

namespace kestrel {

class InboxWorker {
 public:
  InboxWorker(FileChannel& channel, FileSettings settings, FileLogger log_event);
  ~InboxWorker();

  // Thread-safe, and does not block.
  void update_settings(FileSettings settings);
  // Likewise. It is a StoreMigration::RequestHandler.
  std::future<void> submit_stored_request(StoredRequest request);

 private:
  void update_receiver(const std::stop_token& stop_token);
  TimePoint run_step(const std::stop_token& stop_token);
  void serve_requests(const FileChannel::Requester& requester);
  void log_results(const std::string& peer, std::span<const FileRecord> records, std::span<const RecordResult> results);
  void log_problem(std::string_view message);

  FileChannel& channel_;
  FileSettings settings_;
  FileLogger log_event_;
  EventLoop loop_;
  std::optional<FileReceiver> receiver_;
  std::shared_ptr<const std::vector<BulkPeer>> peers_;  // Those that `receiver_` has.
  TimePoint problem_log_time_ = kDistantPast;
  std::jthread thread_;
};

}  // namespace kestrel
