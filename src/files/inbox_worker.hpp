// The thread that applies the peers' requests to the inbox directory and answers them.
#pragma once

#include "files/file_channel.hpp"
#include "files/store_migration.hpp"

namespace kestrel {

class InboxWorker {
 public:
  InboxWorker(FileChannel& channel, FileSettings settings, FileLogger log_event,
              FileReceiver::SpaceRequester request_space);
  ~InboxWorker();

  // Thread-safe, and does not block.
  void update_settings(FileSettings settings);
  // Likewise. It is a StoreMigration::RequestHandler.
  std::future<void> submit_stored_request(StoredRequest request);
  // Likewise. Describes a file that waits for the inbox's space or permissions, or returns an empty string.
  [[nodiscard]] std::string get_problem() const;
  // Likewise. By peer, the files that have arrived as possible repeats.
  [[nodiscard]] std::map<std::string, std::uint64_t> count_possible_repeats() const;

 private:
  struct Deferral {
    FileId id{};
    std::string reason;
    TimePoint time;
  };

  void track_deferrals(const std::string& peer, std::span<const FileRecord> records,
                       std::span<const RecordResult> results);
  void update_receiver(const std::stop_token& stop_token);
  TimePoint run_step(const std::stop_token& stop_token);
  void serve_requests(const FileChannel::Requester& requester);
  void log_results(const std::string& peer, std::span<const FileRecord> records, std::span<const RecordResult> results);
  void log_problem(std::string_view message);

  FileChannel& channel_;
  FileSettings settings_;
  FileLogger log_event_;
  FileReceiver::SpaceRequester request_space_;
  EventLoop loop_;
  std::optional<FileReceiver> receiver_;
  std::shared_ptr<const std::vector<BulkPeer>> peers_;  // Those that `receiver_` has.
  TimePoint problem_log_time_ = kDistantPast;
  mutable std::mutex status_mutex_;
  std::map<std::string, Deferral> deferrals_;  // The newest of each peer, until that file is accepted.
  std::map<std::string, std::uint64_t> possible_repeat_counts_;
  std::jthread thread_;
};

}  // namespace kestrel
