#include <gtest/gtest.h>

#include "bulk/recovery.hpp"

namespace kestrel {
namespace {

using enum HeaderOrigin;

constexpr RecoveryDecision kCurrent{.is_current = true, .is_trusted = true};
constexpr RecoveryDecision kTrusted{.is_trusted = true};
constexpr RecoveryDecision kUnverified{};
constexpr RecoveryDecision kRollback{.is_rollback = true};

struct RecoveryCase {
  const char* history;
  RecoveryEvidence evidence;
  RecoveryDecision expected;
};

TEST(BulkRecoveryDecisionTest, ClassifiesEachHistory) {
  const std::vector<RecoveryCase> cases = {
      {"first start", {kNone}, kUnverified},
      {"wipe within one boot", {.origin = kNone, .last_commit_number = 7}, kRollback},
      {"database deleted across a reboot", {.origin = kNone, .has_commit_mark = true}, kRollback},
      {"restart", {.origin = kCommit, .is_same_boot = true, .commit_number = 7, .last_commit_number = 7}, kCurrent},
      {"crash between a commit and the counter",
       {.origin = kCommit, .is_same_boot = true, .commit_number = 8, .last_commit_number = 7},
       kCurrent},
      {"up-to-date copy within one boot",
       {.origin = kCommit, .is_same_boot = true, .commit_number = 7, .last_commit_number = 7, .is_restored = true},
       kCurrent},
      {"restore within one boot",
       {.origin = kCommit, .is_same_boot = true, .commit_number = 6, .last_commit_number = 7},
       kRollback},
      {"image of a clean stop from an earlier boot, restored within this one",
       {.origin = kCommit, .commit_number = 9, .last_commit_number = 7, .has_stop_record = true},
       kRollback},
      {"crash without the counter's file", {.origin = kCommit, .is_same_boot = true, .commit_number = 7}, kUnverified},
      {"clean reboot",
       {.origin = kCommit, .commit_number = 7, .has_stop_record = true, .has_commit_mark = true},
       kTrusted},
      {"power loss", {.origin = kCommit, .commit_number = 7, .has_commit_mark = true}, kUnverified},
      {"restore across a reboot", {.origin = kCommit, .commit_number = 7, .is_restored = true}, kRollback},
      {"files replaced under the daemon, with messages",
       {.origin = kCommit,
        .is_same_boot = true,
        .commit_number = 6,
        .last_commit_number = 7,
        .has_committed = true,
        .lacks_messages = true},
       kRollback},
      {"files replaced under the daemon, without messages",
       {.origin = kCommit, .is_same_boot = true, .commit_number = 6, .last_commit_number = 7, .has_committed = true},
       kUnverified},
      {"upgrade within one boot", {.origin = kFormat1, .is_same_boot = true}, kTrusted},
      {"upgrade across a reboot", {kFormat1}, kUnverified},
      {"backup from before the upgrade, within one boot",
       {.origin = kFormat1, .is_same_boot = true, .last_commit_number = 7},
       kRollback},
      {"backup from before the upgrade, across a reboot", {.origin = kFormat1, .has_commit_mark = true}, kRollback},
      {"repair",
       {.origin = kRepair,
        .is_same_boot = true,
        .last_commit_number = 7,
        .is_restored = true,
        .has_commit_mark = true,
        .lacks_messages = true},
       kUnverified},
  };
  for (const auto& [history, evidence, expected] : cases) EXPECT_EQ(classify_recovery(evidence), expected) << history;
}

}  // namespace
}  // namespace kestrel
