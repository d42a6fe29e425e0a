// Asks one peer whether it still has the kept files, and offers it again those that it may have lost.
// For the role, it also asks which files a reader has taken.
#pragma once

#include "files/kept_files.hpp"
#include "files/outbox_status.hpp"

namespace kestrel {

class RepeatSender {
 public:
  // A restart of the peer causes a query at once. This one finds an inbox that was replaced under a running daemon.
  static constexpr Duration kMaxQueryInterval = 60s;

  RepeatSender(const OutboxContext& context, KeptFiles& kept_files, std::string peer);

  // Call it when the transport's state or the peer's kept files may have changed.
  void request_step() { step_time_ = kDistantPast; }
  // Returns when to call it again.
  TimePoint run_step();
  // Adds the files that the peer may have lost.
  void extend_status(PeerOutboxStatus& status) const;

 private:
  // The files of one segment. They are released together, so that one position stands for all.
  struct Offer {
    std::size_t pending_count = 0;  // Of transfers, and then of releases.
    std::vector<FileIds> delivered_ids;
    bool is_releasing = false;
    std::optional<LedgerPosition> position;
    bool has_failed = false;
  };

  void query_positions(TimePoint now);
  void query_readings(TimePoint now);
  void handle_reading(const FileId& version_id, bool is_read);
  void retry_unreadable_files(TimePoint now);
  void start_offers(TimePoint now);
  void advance_offers(TimePoint now);
  void handle_outcome(const FileOutcome& outcome);
  void handle_release(const FileIds& ids, const LedgerPosition& position);
  void handle_release_count(const FileId& run_id, std::optional<std::uint64_t> release_count);

  const OutboxContext& context_;
  KeptFiles& kept_files_;
  std::string peer_;
  std::unique_ptr<FileTransport> transport_;
  FileSender sender_;

  std::map<FileId, std::uint64_t> expected_counts_;  // By run, of the unanswered queries.
  TimePoint query_time_ = kDistantPast;
  std::uint64_t queried_generation_ = 0;                        // Of the channel.
  std::multimap<FileId, KeptFiles::UnreadFile> queried_files_;  // By version id.

  std::map<std::string, Offer> offers_;                  // By segment.
  std::multimap<FileIds, std::string> releasing_paths_;  // Of segments.
  std::map<std::string, TimePoint> retry_times_;         // Of the segments whose offer has failed.
  // The offers' files that could not be read. They stay in their segments, because the peer may already have them.
  std::vector<FileOutcome> unreadable_files_;
  TimePoint read_retry_time_ = kNever;
  std::uint64_t lost_count_ = 0;
  TimePoint step_time_ = kDistantPast;
};

}  // namespace kestrel
