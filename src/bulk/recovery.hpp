// Decides whether a store that has just been opened may be an old copy of itself. It does no I/O.
#pragma once

#include <cstdint>
#include <optional>

namespace kestrel {

// The program that last wrote the header.
enum class HeaderOrigin : std::uint8_t {
  kNone,     // The database is new.
  kFormat1,  // It has no commit number, and no stop record.
  kRepair,   // A repair has copied it, and has counted the messages that it lost.
  kCommit,
};

struct RecoveryEvidence {
  HeaderOrigin origin{};
  bool is_same_boot = false;        // The header was written during this boot.
  std::uint64_t commit_number = 0;  // The header's.
  // Of the last commit during this boot, from the commit counter or from this process.
  std::optional<std::uint64_t> last_commit_number;
  bool has_stop_record = false;  // A clean stop followed the header's commit, in these files.
  bool is_restored = false;      // As RunMarker::is_restored.
  bool has_commit_mark = false;  // As RunMarker::has_commit_mark.
  bool has_committed = false;    // This process has committed to a store.
  bool lacks_messages = false;   // The store lacks undelivered messages that this process has committed.
};

struct RecoveryDecision {
  // The store has the last commit. Otherwise every inbox closes until its peer answers.
  bool is_current = false;
  // Only an image of the disk could be an old copy, so the inboxes also open at a timeout.
  bool is_trusted = false;
  // Commits are proven to be missing, so each stream's next message follows a gap.
  bool is_rollback = false;

  bool operator==(const RecoveryDecision&) const = default;
};

RecoveryDecision classify_recovery(const RecoveryEvidence& evidence);

}  // namespace kestrel
