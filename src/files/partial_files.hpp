// Chooses which of a peer's unfinished files to delete when there are too many, or when another file needs their space.
#pragma once

#include <map>
#include <set>

#include "files/file_hasher.hpp"
#include "files/space_budget.hpp"

namespace kestrel {

// No sender says that it has given a file up, so a file counts as idle once the peer's requests have gone on for a
// while without writing to it. Time without requests, as in an outage, counts only in part.
class PartialFilePolicy {
 public:
  // Of unfinished files.
  static constexpr std::size_t kMaxFileCount = 4 * kMaxSenderCount;

  void record_request(TimePoint now);
  void record_write(const FileId& id) { states_[id] = {active_time_}; }
  void record_failed_publication(const FileId& id) { states_[id].has_failed = true; }
  void record_publication(const FileId& id);
  void record_deletion(const FileId& id) { states_.erase(id); }

  // These return the files to delete from `directory`, and throw FileError.
  // Those beyond kMaxFileCount, and idle ones whose last write is 30 days old.
  [[nodiscard]] std::vector<FileId> select_excess_files(const FileDescriptor& directory) const;
  // Idle ones whose deletion lets the file `id` write `size` more bytes. None if even all of them are too few.
  std::vector<FileId> select_files_for_space(const FileDescriptor& directory, const FileId& id, std::uint64_t size,
                                             const SpaceBudget& budget);

 private:
  static constexpr Duration kMinIdleTimeout = 20s;

  struct FileState {
    Duration write_time{};  // On the scale of active_time_.
    bool has_failed = false;
  };

  struct Candidate {
    FileId id{};
    bool has_failed = false;
    bool is_idle = false;
    std::uint64_t allocated_bytes = 0;
    std::int64_t change_time_ns = 0;
  };

  // In the order of deletion.
  [[nodiscard]] std::vector<Candidate> list_candidates(const FileDescriptor& directory) const;

  std::map<FileId, FileState> states_;
  std::optional<TimePoint> request_time_;
  Duration active_time_{};
  // Doubles with each deletion for space until the file that needed it is published, so that two files cannot delete
  // each other without end.
  Duration idle_timeout_ = kMinIdleTimeout;
  std::optional<FileId> evicting_id_;
  // The idle files as of the current request. A request can have a thousand records that need space.
  std::optional<std::vector<Candidate>> idle_files_;
};

}  // namespace kestrel
