#include "bulk/recovery.hpp"

namespace kestrel {
namespace {

bool is_rollback(const RecoveryEvidence& evidence) {
  // After a commit of this process, the counter is also ahead of a store that has been repaired or has lost nothing.
  const bool lacks_commit = evidence.last_commit_number && (evidence.lacks_messages || !evidence.has_committed);
  switch (evidence.origin) {
    case HeaderOrigin::kNone:
    case HeaderOrigin::kFormat1:
      return lacks_commit || evidence.has_commit_mark;
    case HeaderOrigin::kRepair:
      return false;
    case HeaderOrigin::kCommit:
      break;
  }
  return lacks_commit || evidence.is_restored;
}

}  // namespace

RecoveryDecision classify_recovery(const RecoveryEvidence& evidence) {
  // The header is ahead of the counter if the daemon stopped between the two, before it confirmed that commit.
  if (evidence.is_same_boot && evidence.last_commit_number && evidence.commit_number >= *evidence.last_commit_number) {
    return {.is_current = true, .is_trusted = true};
  }
  const bool is_upgrade = evidence.origin == HeaderOrigin::kFormat1 && evidence.is_same_boot;
  return {.is_trusted = !evidence.last_commit_number && (is_upgrade || evidence.has_stop_record),
          .is_rollback = is_rollback(evidence)};
}

}  // namespace kestrel
