// The files that the outbox has sent and not yet deleted. A file is deleted when it has been kept for keep_duration and
// its peer has then confirmed that it still has it, or earlier if space is short. A file whose contents have changed
// returns to the outbox instead. See journal/keep-sent.md.
//
// A file for the role is kept until it has left the post's inbox, whatever keep_duration is.
//
// A file is guarded if a writer's unfinished `open` of it cannot be ruled out. It then stays for kGuardDuration,
// whatever keep_duration is, unless the disk is nearly full.
#pragma once

#include <bitset>

#include "files/keep_budget.hpp"
#include "files/kept_segment.hpp"
#include "files/outbox_context.hpp"

namespace kestrel {

// A staged file whose release has been answered.
struct ReleasedFile {
  std::string staged_name;  // Relative to the peer's directory.
  SentFile sent;
  FileId version_id{};
  LedgerPosition position;  // Its count is 0 if the peer no longer has the file.

  [[nodiscard]] bool is_lost() const { return position.release_count == 0; }
};

// No method throws FileError unless it says so. They log the error, and try again later.
class KeptFiles {
 public:
  static constexpr Duration kStepInterval = 1s;
  static constexpr Duration kRetryInterval = 10s;
  static constexpr Duration kLinkCheckInterval = 1min;
  static constexpr Duration kGuardDuration = FileSettings::kDefaultKeepDuration;

  // `context.root` must be open.
  explicit KeptFiles(const OutboxContext& context);

  // Makes the known segments of the keep directory `path` equal to those on the disk.
  void load_directory(const std::string& path);
  // Loads each keep directory at or below `path`, which no peer's outbox scans.
  void load_tree(const std::string& path);
  // Call it when `context.peers` has changed.
  void update_owners();
  // Moves each file out of the outbox, unless it has changed or there is no space for it. One that the peer has lost
  // is moved whatever the space and the keep duration, because only its segment records that it is a possible repeat.
  // With `are_guarded`, the files could not be deleted safely. Returns the transient errors by staged name. Those files
  // must not be deleted. The files are for `key`, which defaults to that of `peer`.
  std::map<std::string, FileError> keep_files(const std::string& peer, std::span<const ReleasedFile> files,
                                              bool are_guarded = false, std::optional<Key> key = {});
  // Moves the files that were sent to `source` and have no owner into the directory of `target`, as possible repeats.
  // Returns their number. Throws FileError.
  std::uint64_t redirect_files(const std::string& source, const std::string& target);
  // Returns when to call it again.
  TimePoint run_step();
  // Returns to the outbox the files that a writer has changed and closed.
  void restore_written_files();
  // Evicts files from `device` if that lets an inbox on it take `size` bytes.
  void free_space(dev_t device, std::uint64_t size);

  // The number of the file's hard links that are kept files.
  [[nodiscard]] std::uint64_t count_kept_links(const struct stat& status) const;
  [[nodiscard]] std::set<std::string> list_peers() const;
  // The number of files, and the bytes of those that have no other link.
  [[nodiscard]] DiskUsage get_usage() const;
  // Returns the path of a segment that a peer has lost and that no peer of today can get, or an empty string.
  [[nodiscard]] std::string find_unaddressed_segment() const;

  // For each run of the peer's ledger, the position that it must have reached to have every file.
  [[nodiscard]] std::vector<LedgerPosition> list_positions(const std::string& peer) const;
  // At or after `query_time`, the ledger had `release_count` for the run of `expected`.
  void handle_release_count(const std::string& peer, const LedgerPosition& expected, std::uint64_t release_count,
                            TimePoint query_time);

  struct UnreadFile {
    std::string segment_path;
    std::size_t index = 0;
    FileId version_id{};
    std::string name;
  };
  // Returns the files of one segment of the role about which the post should be asked now, if there is one.
  std::vector<UnreadFile> start_read_check();
  [[nodiscard]] TimePoint get_read_check_time() const;
  void record_reading(const UnreadFile& file);

  struct LostSegment {
    std::string path;
    std::size_t file_count = 0;
  };
  // Those whose files the peer may have lost, the oldest first. They are neither evicted nor deleted.
  [[nodiscard]] std::vector<LostSegment> list_lost_segments(const std::string& peer) const;
  // Returns every file of the segment, or nothing after an error. The path of each is SEGMENT/INDEX.
  std::optional<std::vector<OutgoingFile>> start_offer(const std::string& path);
  // Throws FileError.
  [[nodiscard]] FileDescriptor open_file(const OutgoingFile& file) const;
  // Returns to the outbox a file that could not be offered, unless it has changed through another link. Returns false
  // if it is still in its segment.
  bool withdraw_file(const FileOutcome& outcome);
  // The peer has every file of the segment again, as of `position`.
  void finish_offer(const std::string& path, const LedgerPosition& position);

 private:
  using FileSet = std::bitset<KeptSegment::kMaxFileCount>;
  using LinkCounts = std::map<std::pair<dev_t, ino_t>, std::uint32_t>;

  struct Segment {
    std::string path;
    SegmentHeader header;
    Addressee addressee;  // Its last owner. The header has only the first, because its size cannot change.
    std::string owner;    // The present name of its peer, or empty.
    dev_t device = 0;
    Duration clock_offset{};  // Of its times from the monotonic clock.
    FileSet present_files;
    FileSet postponed_files;  // Until retry_time, because they are in use or have failed.
    FileSet read_files;       // Of the role: those that have left the post's inbox.
    TimePoint read_check_time = kDistantPast;
    DiskUsage usage;  // Of the present files without another link.
    // By index, the bytes in `usage` of each file whose other links have all been deleted, or are kept files.
    std::map<std::size_t, std::uint64_t> last_link_bytes;
    TimePoint oldest_time = kNever;  // Of the present files that are not postponed.
    TimePoint retry_time = kNever;
    TimePoint confirmation_time = kDistantPast;  // The peer had every file at or after this time.
    TimePoint orphan_time = kNever;              // Since when it has had no owner.
    std::size_t entry_count = 0;
    std::optional<std::uint64_t> append_offset;  // Set while it takes more files.
    int watch = -1;
    bool needs_check = false;  // A file may have been written.
    bool is_deleted = false;
    bool is_guarded = false;              // The ReferenceTracker cannot see all references to its files.
    bool has_earlier_references = false;  // An earlier run has replaced entries, so their writers cause no event.
    std::string last_error;

    [[nodiscard]] bool is_lost() const { return header.position.release_count == 0; }
    [[nodiscard]] bool is_evictable() const { return !is_lost() && !is_deleted && oldest_time != kNever; }
    [[nodiscard]] TimePoint get_keep_time(const KeptFile& file) const {
      return TimePoint(std::max(file.keep_time, header.offer_time) - clock_offset);
    }
  };

  // A file of an open segment.
  struct Entry {
    Segment& segment;
    const KeptSegment& open_segment;
    const FileDescriptor& directory;
    std::size_t index = 0;
    const KeptFile& file;
    struct stat status{};

    [[nodiscard]] std::string get_name() const { return std::to_string(index); }
  };

  struct Candidate {
    const ReleasedFile& source;
    KeptFile file;
  };

  // The state of one call of keep_files.
  struct Admission {
    const std::string& peer;
    bool is_guarded = false;
    Key key{};
    SyncBatch sync_batch;
    std::map<dev_t, KeepBudget> budgets;
    LinkCounts link_counts;
    std::map<std::string, FileError> transient_errors;
    std::map<std::string, std::string> keep_paths;                                // By the files' directory.
    std::map<std::pair<std::string, FileId>, std::vector<Candidate>> candidates;  // By keep directory and run.
  };

  enum class Outcome : std::uint8_t { kStays, kPostponed, kGone };
  using EntryFilter = std::function<bool(std::size_t index, const KeptFile&)>;

  Segment& add_segment(const std::string& path, const KeptSegment& open_segment, SegmentHeader header);
  void load_segment(const std::string& path, std::vector<Segment*>& loaded_segments);
  void update_owner(Segment& segment);
  [[nodiscard]] bool needs_read_check(const Segment& segment) const;
  // Returns that of the segment's keep directory.
  Duration& get_clock_offset(const std::string& segment_path);
  void save_clocks();
  void erase_deleted_segments();

  void admit_file(const ReleasedFile& source, Admission& admission);
  Segment& select_segment(const std::string& keep_path, const FileId& run_id, Admission& admission);
  std::size_t append_files(Segment& segment, std::span<const Candidate> candidates, Admission& admission);
  void add_file(Segment& segment, std::size_t index, const KeptFile& file, const struct stat& status);

  // Calls `visitor` for each present file that passes `filter`, and returns false if there was an error.
  bool visit_files(Segment& segment, const EntryFilter& filter, const std::function<Outcome(const Entry&)>& visitor);
  void visit_file(Entry entry, const std::function<Outcome(const Entry&)>& visitor);
  void postpone_file(Segment& segment, std::size_t index) const;
  void check_postponed_files(Segment& segment, FileSet files);
  Outcome check_file(const Entry& entry);
  Outcome delete_file(const Entry& entry);
  void restore_file(const Segment& segment, const FileDescriptor& directory, const std::string& entry_name,
                    const std::string& name) const;
  void delete_empty_segment(Segment& segment, const KeptSegment& open_segment) const;
  void delete_files_until(Segment& segment, TimePoint time, const std::function<bool(std::size_t index)>& is_selected);
  // Returns false if more files are due.
  bool delete_expired_files(TimePoint now);
  // No event reports the deletion of a file's other link, after which the kept one holds the space.
  void update_link_usage();
  void evict_files(dev_t device, std::uint64_t needed_bytes);
  // Evicts only from the segments whose is_guarded equals `is_guarded`.
  void evict_oldest_files(dev_t device, std::uint64_t needed_bytes, bool is_guarded, std::optional<KeepBudget>& budget);
  [[nodiscard]] DiskUsage get_evictable_usage(dev_t device) const;
  void save_header(Segment& segment);
  void record_error(Segment& segment, const FileError& error);
  void record_keep_error(const ReleasedFile& file, const FileError& error, Admission& admission);
  void log_error(std::string message);

  const OutboxContext& context_;
  std::map<std::string, Segment> segments_;  // By path from the outbox's root.
  LinkCounts link_counts_;                   // Of the kept files with another link.
  // By keep directory. Each clock continues from its latest saved time, so no wall clock can shorten a file's stay.
  std::map<std::string, Duration> clock_offsets_;
  TimePoint clock_save_time_ = context_.read_time();
  FileDescriptor inotify_;
  TimePoint step_time_ = kDistantPast;
  TimePoint link_check_time_ = kDistantPast;
  std::set<std::string> logged_errors_;
};

}  // namespace kestrel
